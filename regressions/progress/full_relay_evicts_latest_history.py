"""Expected: a relay that exceeds its budget evicts the oldest history, and still passes on the latest, which fits (B2).
0.6.0: it takes its known cuts in the order of their arrival, and evicts up to the latest one.
In the control the relay's budget holds all history.
"""

import itertools

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, add_tablet_without_history, complete_meeting
from support.operations import build_create, build_random_text, build_set
from support.testbed import wait_until

TEXT_LENGTH = 10_000
BUDGET_BYTES = 1_000_000 if IS_CONTROL else 300_000

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = depot.create_board()
depot.commit_operations(build_create(board, "order"))
complete_meeting(depot, archive)
tablet = add_tablet_without_history(fleet, "tablet", archive, board)
relay = add_holder(fleet, "relay", tablet, options=("--relay-budget", str(BUDGET_BYTES)))
courier = add_holder(fleet, "courier", relay)
set_clocks_and_wait(fleet, 100)
seeds = itertools.count()

# Each number is the edits that the courier downloads in one meeting. It passes them on in steps that end at those cuts.
for round_index, edit_counts in enumerate([[26], [2, 2, 2]]):
    for edit_count in edit_counts:
        for _ in range(edit_count):
            text = build_random_text(TEXT_LENGTH, next(seeds))
            depot.commit_operations(build_set(board, "order", text=text))
        complete_meeting(depot, archive)
        complete_meeting(courier, archive, metered=True)
    complete_meeting(courier, relay)
    # The relay's maintenance evicts what exceeds its budget.
    set_clocks_and_wait(fleet, 100 * (round_index + 2))
    assert wait_until(lambda: relay.get_status()["relay_bytes"] <= BUDGET_BYTES, 60) is not None
    complete_meeting(tablet, relay)
is_shown = tablet.read_items(board)["order"]["fields"].get("text") == text
relay_bytes = relay.get_status()["relay_bytes"]
fleet.close()
check_condition(is_shown, f"the tablet lacks the latest edits, and the relay has kept {relay_bytes} bytes")
