"""Expected: a tablet shows a transaction on both its boards or on neither, and gets all of it in the end (B2, B3).
An undone fix: a mate that has not heard of a write-off takes the tablet's placeholder of a board's head as proof that
the tablet has all earlier transactions on that board.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = common_board, other_board = dispatcher.create_board("common"), dispatcher.create_board("other")
dispatcher.commit_operations(*(build_create(board, "first") for board in boards))
complete_meeting(dispatcher, archive)
tablet, destroyed = (add_holder(fleet, name, archive, *boards) for name in ("tablet", "destroyed"))
tablet.commit_operations(build_create(other_board, "note"))
complete_meeting(tablet, archive)
archive.send_request("POST", "/v1/compact")  # Stands in for the retention period.
mate, witness = fleet.add_node("mate"), fleet.add_node("witness")
complete_meeting(mate, archive, join=[common_board], relay=False)
backup = archive.create_backup()

dispatcher.commit_operations(*(build_create(board, "evacuate") for board in boards))
for node in (dispatcher, destroyed):
    complete_meeting(node, archive)
lost_id = destroyed.commit_operations(build_create(other_board, "lost"))
complete_meeting(destroyed, archive)
complete_meeting(mate, archive, metered=True)
complete_meeting(witness, archive, join=[common_board], relay=False)

destroyed.kill()
archive.restore_backup(backup)
complete_meeting(witness, archive, relay=False)  # The archive learns which transactions it has lost.
fleet.request_write_off(lost_id, archive)
complete_meeting(tablet, archive)
if IS_CONTROL:
    complete_meeting(mate, archive, metered=True)


def list_effects(node):
    return ["evacuate" in node.read_items(board) for board in boards]


# The dialer sends its request at once, and its notices only after the Hello of the mate.
complete_meeting(tablet, Proxy(mate, round_trip_s=0.1))
after_mate = list_effects(tablet)
sync_through(archive, dispatcher, tablet)
final = list_effects(tablet)
assert list_effects(archive) == [True, True]
check_condition(
    after_mate[0] == after_mate[1] and all(final),
    f"the tablet's boards show the transaction as {after_mate} after the mate, and {final} after 3 archive meetings",
)
