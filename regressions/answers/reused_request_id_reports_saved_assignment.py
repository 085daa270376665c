"""`assignment set --request-id` says when it has written nothing, and its retry succeeds after a rename.

A faulty build printed "Saved transaction" for other boards under a used id, and failed a retry that named a renamed
board. `item set`, `move`, `board create` and `alert send` handle both.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    crew, north, south = (node.create_board(name) for name in ("Crew", "North", "South"))
    first = run_cli(node, "assignment", "set", "Crew", "North", "--request-id", "shift-1")
    assert first.returncode == 0, first.stderr
    if not IS_CONTROL:
        node.send_request("PATCH", f"/v1/boards/{north}", {"name": "North ridge"})
    retry = run_cli(node, "assignment", "set", "Crew", "North", "--request-id", "shift-1")
    other = run_cli(node, "assignment", "set", "Crew", "South", "--request-id", "shift-2" if IS_CONTROL else "shift-1")
    is_assigned = node.send_request("GET", "/v1/assignments")["assignments"][0]["boards"] == [south]
    check_condition(
        retry.returncode == 0 and is_assigned == other.stdout.startswith("Saved"),
        f"the retry gives {retry.stderr!r}; South is assigned: {is_assigned}, and the command prints {other.stdout!r}",
    )
