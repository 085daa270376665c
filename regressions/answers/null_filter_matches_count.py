"""Expected: null in a filter matches only the items that lack that field or count (A10).
0.4.0: it also matches a supply that has the count.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
values = {"fields" if IS_CONTROL else "counters": {"count": 40}}
archive.commit_operations(build_create(board, "hose", **values))
items = send_query(archive, f"/v1/boards/{board}/items", filter='{"count":null}')["items"]
check_condition(not items, f"the items without a count are {items}")
