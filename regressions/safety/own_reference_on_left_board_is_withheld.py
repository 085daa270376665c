"""Expected: a file is sent while a transaction of its author refers to it, also on a board that the author has left.

A faulty build withholds it once another reference is removed, and counts nothing as unarchived. The board is
restricted, so the archive requests no reference. In the control the author keeps the board.
"""

from support.attachments import attach_content, count_attachments, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_delete
from support.restricted import create_restricted_board

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
hospital, triage = (create_restricted_board(medic, name) for name in ("Hospital", "Triage"))
sync_through(archive, medic)
for board in (hospital, triage):
    path = attach_content(medic, board, f"patient-{board}", b"photo of a burn")
if not IS_CONTROL:
    medic.change_replica_set(leave=[hospital])
medic.commit_operations(build_delete(triage, f"patient-{triage}"))
sync_through(archive, medic)
counts = [count_attachments(medic, "unarchived"), count_attachments(archive, "missing")]
state = get_attachment_state(archive, path)
check_condition(
    state == "archived", f"the archive reports {state!r}, and the unarchived and missing counts are {counts}"
)
