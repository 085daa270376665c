"""Expected: a restored archive regains a restricted board's attachment from another archive through bundles.

Open: it cannot read the reference, and the other archive's reply has only requested attachments. The control grants
the archive the group.
"""

from support.attachments import attach_content, get_attachment_state
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.restricted import create_restricted_board

fleet = Fleet()
east, west = (fleet.add_node(name, is_archive=True) for name in ("east", "west"))
if IS_CONTROL:
    fleet.run_command("grant", west.name, "medical", "--data-dir", west.directory)
board = create_restricted_board(east, "Patients")
complete_meeting(east, west)
backup = west.create_backup()
path = attach_content(east, board, "patient", b"photo of a burn")
complete_meeting(east, west)
west.restore_backup(backup)

bundle_path = fleet.directory + "/stick.bundle"
for _ in range(4):
    export_bundle(west, bundle_path + ".request")
    import_bundle(east, bundle_path + ".request", bundle_path)
    import_bundle(west, bundle_path)
    # After a start, an archive requests a missing reference without the delay of ten minutes.
    west.kill()
    west.start()
state = get_attachment_state(west, path)
check_condition(state == "archived", f"after four round trips the restored archive reports {state!r}")
