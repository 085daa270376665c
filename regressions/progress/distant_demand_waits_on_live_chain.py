"""Expected: in a large fleet, an archived transaction reaches the end of a live chain of seven tablets whose allowances
are unused. With the first demands, none travelled over more than three meetings, so the last tablets waited for 36
hours. In the control the chain has three tablets.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_supply
from support.testbed import wait_until

TABLET_COUNT = 3 if IS_CONTROL else 7
TRANSACTION_COUNT = 34_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
busy_board, *boards = (archive.create_board(f"board-{index}") for index in range(1 + TABLET_COUNT))
dispatcher = add_holder(fleet, "dispatcher", archive, busy_board, boards[-1])
dispatcher.commit_operations(build_supply(busy_board, count=TRANSACTION_COUNT))
complete_meeting(dispatcher, archive)
tablets = [add_holder(fleet, f"tablet-{index}", archive, board) for index, board in enumerate(boards)]
set_clocks_and_wait(fleet, 60)
commit_each(dispatcher, [build_draw(busy_board, 1)] * TRANSACTION_COUNT)
for node in (dispatcher, *tablets):
    complete_meeting(node, archive, local=True, relay=False)

for peer, node in zip([archive, *tablets], tablets, strict=False):
    complete_meeting(node, peer, local=True, live=True)
dispatcher.commit_operations(build_create(boards[-1], "evacuate"))
complete_meeting(dispatcher, archive, local=True)
check_condition(
    wait_until(lambda: "evacuate" in tablets[-1].read_items(boards[-1]), 60) is not None,
    f"the last of {TABLET_COUNT} tablets lacks the order after 60 s",
)
