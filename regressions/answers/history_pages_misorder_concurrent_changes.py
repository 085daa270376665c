"""Expected: the pages of a history have concurrent changes in the order of their times, as one long page has.
Once: pages were cut in the order of stamps. A tablet that shows a fast clock's edit gives its own a later stamp.
In the control all clocks are right.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
early, late = (add_holder(fleet, name, archive, board) for name in ("early", "late"))
early.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
early.commit_operations(build_create(board, "other"))
for offset_s, node in ((60, early), (120, late)):
    set_clocks(fleet, offset_s)
    node.commit_operations(build_set(board, "task", status=f"at {offset_s}"))
sync_through(archive, early, late)


def list_authors(limit):
    path, names, cursor = f"/v1/boards/{board}/item/history", [], {}
    while cursor is not None:
        page = send_query(archive, path, id="task", limit=limit, **cursor)
        names[:0] = [change["device_name"] for change in page["changes"]]
        cursor = {"before": page["previous"]} if page["previous"] else None
    return names


assert list_authors(10) == ["archive", "early", "late"], list_authors(10)
check_condition(list_authors(1) == list_authors(10), f"pages of one change have the authors {list_authors(1)}")
