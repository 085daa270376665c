"""Expected: a reply that an archive wrote before its restore makes no attachment count as archived for good.

Open: a tablet's first generation voids only archived copies, and an import does not check the generations of a file's
confirmations. The board is restricted, so the archive requests no reference. The control imports the reply first.
"""

import time

from support.attachments import attach_content, get_attachment_state
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.restricted import create_restricted_board

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
board = create_restricted_board(medic, "Patients")
complete_meeting(medic, archive)
backup = archive.create_backup()
path = attach_content(medic, board, "patient", b"photo of a burn")
bundle_path, reply_path = f"{fleet.directory}/medic.bundle", f"{fleet.directory}/reply.bundle"
export_bundle(medic, bundle_path)
import_bundle(archive, bundle_path, reply_path)
# Generations of one second have a random order, and a greater one in the reply would count as new.
time.sleep(1)
archive.restore_backup(backup)

if IS_CONTROL:
    import_bundle(medic, reply_path)
complete_meeting(medic, archive, skip_attachments=True)
if not IS_CONTROL:
    import_bundle(medic, reply_path)
sync_through(archive, medic)
states = [get_attachment_state(node, path) for node in (medic, archive)]
check_condition(states == ["archived"] * 2, f"the author and the archive report {states}")
