"""Expected: a restored archive regains the attachments whose references it cannot read, through a relay and through
files. A tablet that has heard of the restore evicts none of them meanwhile, also after a restart.

0.7.0: nobody requests them, and their authors evict the last copies. The control does not restore the archive.
"""

import os

from support.attachments import add_attachment, attach_content, get_attachment_state, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting

fleet = Fleet()
archive, relay = fleet.add_node("archive", is_archive=True), fleet.add_node("relay")
medic, camp = authors = [fleet.add_node(name, "--attachment-budget", "1MB") for name in ("medic", "camp")]
for author in authors:
    fleet.run_command("grant", author.name, "medical", "--data-dir", medic.directory)
board = medic.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
complete_meeting(medic, archive)
complete_join(camp, archive, board)
backup = archive.create_backup()
photos = {}
for author in authors:
    content = os.urandom(600_000)
    photos[attach_content(author, board, author.name, content)] = content
    complete_meeting(author, archive)
if not IS_CONTROL:
    archive.restore_backup(backup)


def exchange_files(name):
    path = f"{fleet.directory}/{name}.bundle"
    export_bundle(camp, path)
    import_bundle(archive, path, path + ".reply")
    import_bundle(camp, path + ".reply")


complete_meeting(medic, relay)
complete_meeting(relay, archive)
complete_meeting(medic, relay)
exchange_files("first")
for author in authors:
    author.kill()
    author.start()
    try:
        add_attachment(author, os.urandom(600_000))
    except ApiError as error:
        assert error.code == "storage_full", error
complete_meeting(relay, archive)
complete_meeting(medic, relay)
exchange_files("second")
states = [get_attachment_state(archive, path) for path in photos]
check_condition(all(read_attachment(archive, path) == photos[path] for path in photos), f"the states are {states}")
for author in authors:
    add_attachment(author, os.urandom(600_000 if not IS_CONTROL else 1))
