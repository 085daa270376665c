"""Expected: a meeting brings little more relay data than the relay budget keeps.
In 0.6.0 a tablet that was behind on its boards downloaded all unarchived entries of a crew mate, and refused
those that exceeded its budget. In the control it is not behind, so they are the causal past of what it shows.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_random_text, build_set, build_supply

BUDGET_BYTES, NOTE_COUNT, NOTE_LENGTH = 200_000, 400, 10_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
shared, other, notes = boards = [archive.create_board() for _ in range(3)]
archive.commit_operations(*(build_supply(board, count=1_000) for board in boards))
dispatcher = add_holder(fleet, "dispatcher", archive, shared, other)
tablet = add_holder(fleet, "tablet", archive, shared, other, options=("--relay-budget", str(BUDGET_BYTES)))
mate = add_holder(fleet, "mate", archive, shared, notes)
for board in (other, shared):
    dispatcher.commit_operations(build_draw(board, 1))
for node in (dispatcher, mate, tablet) if IS_CONTROL else (dispatcher, mate):
    sync_own_boards(node, archive)
for index in range(NOTE_COUNT):
    mate.commit_operations(build_set(notes, "hose", note=build_random_text(NOTE_LENGTH, index)))
    mate.commit_operations(build_draw(shared, 1))

byte_counts = [complete_meeting(tablet, mate)["bytes_received"] for _ in range(2)]
print(byte_counts)
check_condition(
    byte_counts[1] <= BUDGET_BYTES and (IS_CONTROL or byte_counts[0] <= 2 * BUDGET_BYTES),
    f"two meetings brought {byte_counts} B to a tablet with a relay budget of {BUDGET_BYTES} B",
)
