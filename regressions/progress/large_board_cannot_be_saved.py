"""Expected: a node either refuses a write with `limit_exceeded`, or can still compact and write save points (I21, I24,
S6, A23).
0.4.0: a board is one SQLite value. Above 1,000,000,000 B, which 4,000 items of 250 kB reach, `compact` and every save
point fail with "string or blob too big". The case needs 2 GB of disk and 4 GB of memory.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
boards = [archive.create_board() for _ in range(2 if IS_CONTROL else 1)]
fields = {"image": "x" * 250_000}
for index in range(1_005):
    board = boards[index % len(boards)]
    if not archive.attempt_commit(
        *[{"op": "create", "board": board, "item": f"{index}-{part}", "fields": fields} for part in range(4)]
    ):
        break
try:
    archive.send_request("POST", "/v1/compact")
except ApiError as error:
    check_condition(False, f"POST /v1/compact failed: {error}")
