"""Expected: a tablet behind a relay is current after one round trip of that relay, if the budget has room for its
board (B2, R2).
Open: unarchived entries displace the board's history on the way back. The relay has over 150 kB of room and the board
has 10 kB, but the tablet must notice that it is stale, and only the next round trip brings a snapshot.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_random_text, build_set

BUDGET_BYTES, ENTRY_COUNT, TEXT_LENGTH = 1_000_000, 60, 10_000

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, other_board = archive.create_board("crew"), author.create_board("other")
archive.commit_operations(build_create(board, "task"))
tablet, dispatcher = (add_holder(fleet, name, archive, board) for name in ("tablet", "dispatcher"))
relay = fleet.add_node("relay", "--relay-budget", str(BUDGET_BYTES))
# Without a board, the relay would be a gateway, which keeps the tablet's board as hidden state.
relay.create_board("own")
for peer in (archive, tablet):
    complete_meeting(relay, peer)
for index in range(ENTRY_COUNT):
    dispatcher.commit_operations(build_set(board, "task", note=build_random_text(TEXT_LENGTH, seed=index)))
for node in (dispatcher, relay):
    complete_meeting(node, archive)
for index in range(0 if IS_CONTROL else ENTRY_COUNT):
    note = build_random_text(TEXT_LENGTH, seed=ENTRY_COUNT + index)
    author.commit_operations(build_create(other_board, f"task-{index}", {"note": note}))
complete_meeting(relay, author)
report = complete_meeting(tablet, relay)
is_current = tablet.read_items(board) == archive.read_items(board)
relay_bytes = relay.get_status()["relay_bytes"]
for peer in (archive, tablet):
    complete_meeting(relay, peer)
assert tablet.read_items(board) == archive.read_items(board), "the tablet is behind after the second round trip too"
check_condition(
    is_current,
    f"after one round trip the tablet is behind, with needs_snapshots {report['needs_snapshots']}, "
    f"and relay_bytes is {relay_bytes} of {BUDGET_BYTES}",
)
