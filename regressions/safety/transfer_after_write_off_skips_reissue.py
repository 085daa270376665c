"""Expected: a tablet that never showed a written-off transaction applies its reissue before the edits that follow it
(O10, B4, B5).
0.4.0: a state transfer across the written-off id marks it as shown, so the reissue is skipped until the tablet has new
snapshots.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_in_window, sync_through
from support.operations import build_draw, build_large_task, build_set, build_supply

fleet = Fleet()
archive, mate = fleet.add_node("archive", is_archive=True), fleet.add_node("mate")
large_board, board = mate.create_board(), mate.create_board()
mate.commit_operations(build_supply(board), build_supply(large_board), build_large_task(large_board, "map", 250_000))
mate.sync_with(archive)
author, tablet = (
    add_holder(fleet, "author", archive, board),
    fleet.add_node("tablet", *["--no-coalescing"] * IS_CONTROL),
)
complete_join(tablet, archive, board, large_board)
author.commit_operations(build_draw(board, 0))
author.sync_with(archive)
backup = archive.create_backup()
lost_id = author.commit_operations(build_draw(board, 10))
author.sync_with(archive)
mate.sync_with(archive, relay=False)
archive.restore_backup(backup)
mate.sync_with(archive, relay=False)
fleet.request_write_off(lost_id, archive)
sync_through(archive, mate)
commit_each(mate, [build_set(large_board, "hose", shelf=index) for index in range(4500)])
mate.sync_with(archive)
# The notice reaches the tablet before its catch-up.
courier = fleet.add_node("courier")
courier.sync_with(archive, relay=False)
tablet.sync_with(courier)
sync_in_window(tablet, archive, 100_000)
assert "shelf" in tablet.read_items(large_board)["hose"]["fields"]

sync_through(archive, author)
author.commit_operations(build_set(board, "hose", note="30 left"))
sync_through(author, tablet)
item = tablet.read_items(board)["hose"]
check_condition(
    (item["fields"], item["counters"]) == ({"note": "30 left"}, {"count": 30}),
    f"the tablet shows {item}; needs_snapshots is {tablet.get_status()['needs_snapshots']}",
)
