"""Expected: an edit reaches a tablet through two relays that together bring all its boards at one cut (B2,
R17).
Without the fix: each stale relay has snapshots of only a part of the tablet's boards, so it withholds the board that
it stores.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

DAY_COUNT = 20
# The boards of the tablet, then those of each relay and its holder.
tablet_names, *routes = "AB", "AY:A", "BZ:B"

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = {name: dispatcher.create_board(name) for name in "ABCYZ"}
dispatcher.commit_operations(*map(build_supply, boards.values()))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, *map(boards.get, tablet_names))
relays, holders = [], []
for index, route in enumerate(routes):
    names = route.split(":")[0]
    relays.append(add_holder(fleet, f"relay{index}", archive, *map(boards.get, names[-1:] if IS_CONTROL else names)))
dispatcher.commit_operations(*(build_draw(board, 1) for board in boards.values()))
complete_meeting(dispatcher, archive)
for index, route in enumerate(routes):
    holders.append(fleet.add_node(f"holder{index}"))
    complete_meeting(holders[-1], archive, join=[boards[name] for name in route.split(":")[1]], metered=True)
holders[0].commit_operations(build_draw(boards["A"], 5))
for day_index in range(DAY_COUNT):
    set_persistent_clocks(fleet, day_index * DAY_S)
    for relay, holder in zip(relays, holders, strict=True):
        for peer in (holder, tablet):
            complete_meeting(relay, peer)
    if (count := read_count(tablet, boards["A"])) == 34:
        break
check_condition(count == 34, f"the tablet shows the count {count} after {DAY_COUNT} daily round trips, expected 34")
