"""Expected: a meeting brings at most the relay budget and 1 MiB of other tablets' history.
In 0.6.0 a tablet downloaded all of it, and evicted it within a minute. In the control it has never met the author.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_random_text, build_set, build_supply

BUDGET_BYTES, NOTE_COUNT, NOTE_LENGTH = 1 << 20, 1_000, 10_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
own, notes = boards = [archive.create_board() for _ in range(2)]
archive.commit_operations(*map(build_supply, boards))
author = add_holder(fleet, "author", archive, notes)
tablet = add_holder(fleet, "tablet", archive, own, options=("--relay-budget", str(BUDGET_BYTES)))
if not IS_CONTROL:
    complete_meeting(tablet, author)
for index in range(NOTE_COUNT):
    author.commit_operations(build_set(notes, "hose", note=build_random_text(NOTE_LENGTH, index)))
sync_own_boards(author, archive)

byte_count = complete_meeting(tablet, archive)["bytes_received"]
print(byte_count)
check_condition(
    byte_count <= BUDGET_BYTES + (1 << 20),
    f"one meeting brought {byte_count} B to a tablet with a relay budget of {BUDGET_BYTES} B",
)
