"""Expected: a tablet asks for at most 3,000 archived transactions that it must hold back (G16, B10).
In 0.6.0 it took any number from a peer that had not heard that they were archived, and again after each drop.
In the control the peer has heard it.
"""

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply

DRAW_COUNT, MAX_HELD_BACK_COUNT = 5_000, 3_000

fleet = Fleet()
archive, courier = fleet.add_node("archive", is_archive=True), fleet.add_node("courier")
shared, other, _ = archive.create_board(), archive.create_board(), courier.create_board()
archive.commit_operations(build_supply(shared, count=10_000), build_supply(other))
dispatcher, tablet = (add_holder(fleet, name, archive, shared, other) for name in ("dispatcher", "tablet"))
mate = add_holder(fleet, "mate", archive, shared)

# The mate's draws follow an archived one on the other board, which neither it nor the tablet has.
for board in (other, shared):
    dispatcher.commit_operations(build_draw(board, 1))
for node in (dispatcher, mate):
    sync_own_boards(node, archive)
with ThreadPoolExecutor(16) as executor:
    list(executor.map(lambda _: mate.commit_operations(build_draw(shared, 1)), range(DRAW_COUNT)))
complete_meeting(courier, mate)
sync_own_boards(courier, archive)
for node in (tablet, mate) if IS_CONTROL else (tablet,):
    sync_own_boards(node, courier)

complete_meeting(mate, tablet)
count = tablet.get_status()["held_back_count"]
check_condition(count <= MAX_HELD_BACK_COUNT, f"held_back_count is {count}, expected at most 3,000")
sync_own_boards(tablet, archive)
check_condition(tablet.read_items(shared) == archive.read_items(shared), "the tablet lacks draws after the archive")
