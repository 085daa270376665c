"""Expected: a write is refused if it gives one field or counter two values (A24, C14).
0.4.0: the API, `commit` and an import of JSON Lines save the last value, and drop the other without an error.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import ApiError, Fleet

tablet = Fleet().add_node("tablet")
board = tablet.create_board("North")
second_name = "other" if IS_CONTROL else "count"
for key in ("fields", "counters"):
    values = f'"{key}":{{"count":1,"{second_name}":2}}'
    create = f'"op":"create","board":"{board}",{values}'
    with contextlib.suppress(ApiError):
        tablet.send_request("POST", "/v1/transactions", f'{{"ops":[{{{create},"item":"api-{key}"}}]}}'.encode())
    run_cli(tablet, "commit", "-", stdin=f'[{{{create},"item":"commit-{key}"}}]')
    run_cli(tablet, "import", "-", "--format", "jsonl", stdin=f'{{"board":"North","item":"import-{key}",{values}}}')
items = tablet.read_items(board)
check_condition(len(items) == (6 if IS_CONTROL else 0), f"the board has the items {items}")
