"""Expected: an attachment stays `saved` until another device has it, also after a restore and an import.
Without the fix: after a tablet imports its own file, the only copy is `forwarded`.
"""

from support.attachments import add_attachment, get_attachment_state
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
crew = fleet.add_node("crew")
backup = crew.create_backup()
attachment, path = add_attachment(crew, b"photo"), f"{fleet.directory}/crew.bundle"
export_bundle(crew, path)
states = [get_attachment_state(crew, attachment)]
if not IS_CONTROL:
    import_bundle(crew, path)
    states.append(get_attachment_state(crew, attachment))
    crew.restore_backup(backup)
    import_bundle(crew, path)
    states.append(get_attachment_state(crew, attachment))
own_count = crew.get_status()["attachments"]["unarchived_count"]
check_condition(
    set(states) == {"saved"} and own_count == 1,
    f"the only device has reported {states}, and unarchived_count {own_count}",
)
