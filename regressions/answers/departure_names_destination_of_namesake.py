"""Expected: `departures` names the destination of the last task with an id that has left a board, whatever the clocks.
Once: a fast clock had moved a namesake from another board away, and its destination stayed. The later move must still
lose to a concurrent one of an hour later. In the control all clocks are right.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = origin, board, first, second, third = [archive.create_board(f"board-{index}") for index in range(5)]
fast, mover, rival = (add_holder(fleet, name, archive, *boards) for name in ("fast", "mover", "rival"))
fast.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
for item in ("moved", "created"):
    fast.commit_operations(build_create(origin, item))
    fast.commit_operations(build_move(origin, item, board))
    fast.commit_operations(build_move(board, item, first))
    fast.commit_operations({"op": "delete", "board": first, "item": item})
sync_through(archive, fast, mover)


def check_departures(node, expected):
    departures = node.send_request("POST", "/v1/read", {"include_departures": True})["boards"][board]["departures"]
    check_condition(departures == expected, f"{node.name} has the departures {departures}, expected {expected}")


mover.commit_operations(build_create(board, "moved"))
sync_through(archive, mover, rival)
mover.commit_operations(build_move(board, "moved", second))
mover.commit_operations(build_create(board, "created"), build_move(board, "created", second))
check_departures(mover, {"moved": second, "created": second})
assert {item: content["fields"] for item, content in mover.read_items(second).items()} == {"moved": {}, "created": {}}
set_clocks(fleet, 3_600)
rival.commit_operations(build_move(board, "moved", third))
sync_through(archive, mover, rival, fast)
for node in (archive, mover, rival, fast):
    check_departures(node, {"moved": third, "created": second})
    check_condition(list(node.read_items(third)) == ["moved"], f"the later move has lost on {node.name}")
