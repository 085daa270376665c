"""Requests to the HTTP API of one `support.fleet.Node`."""

import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from support.fleet import ApiError


def send_query(node, path, **parameters):
    return node.send_request("GET", f"{path}?{urllib.parse.urlencode(parameters)}")


def get_board_info(node, board):
    return send_query(node, "/v1/boards", ids=board)["boards"][0]


def find_board_info(node, board):
    """Returns the entry of `board` in the default board list, or one with the state `absent`."""
    boards = node.send_request("GET", "/v1/boards")["boards"]
    return next((info for info in boards if info["id"] == board), {"state": "absent", "name": None})


def update_board(node, board, **properties):
    return node.send_request("PATCH", f"/v1/boards/{board}", properties)


def find_items(node, board):
    """Returns the items of `board`, or the error code of the read."""
    try:
        return node.read_items(board)
    except ApiError as error:
        return error.code


def read_count(node, board, item="hose"):
    return node.read_items(board)[item]["counters"]["count"]


def find_count(node, board, item):
    """Returns the count of `item`, None if the board lacks it, or the error code of the read."""
    items = find_items(node, board)
    return items if isinstance(items, str) else items.get(item, {}).get("counters", {}).get("count")


def find_active_count(node, board):
    """Returns the count of the supply `hose`, or None unless `board` is active and has that supply."""
    items = node.read_snapshot()["boards"].get(board, {}).get("items", {})
    return items.get("hose", {}).get("counters", {}).get("count")


def commit_each(node, operations):
    """Commits each of `operations` as one transaction."""
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(node.commit_operations, operations))


def accept_conflicts(node):
    node.send_request("POST", "/v1/conflicts/accept", {"conflicts": [entry["id"] for entry in node.list_conflicts()]})
