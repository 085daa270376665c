"""Expected: a cancelled request never takes effect, and a request id creates one board, also after a power loss, a
complete run, and later damage to the database (A7, A2, S12).
0.4.0: a start adds only the request ids of transactions to the mirror, so the rebuild forgets the other outcomes.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.disk import Disk
from support.fleet import Fleet
from support.operations import build_add, build_supply

tablet = Fleet().add_node("tablet")
tablet.kill()
disk = Disk(tablet, records_syncs=True)
disk.start_node()


def create_board():
    return tablet.send_request("POST", "/v1/boards", {"name": "supplies", "request_id": "board"})["id"]


board = create_board()
tablet.commit_operations(build_supply(board, "hose", 40))
assert tablet.send_request("POST", "/v1/requests/resolve", {"request_id": "draw"})["outcome"] == "cancelled"
if IS_CONTROL:
    tablet.kill()
else:
    disk.simulate_power_loss()
tablet.start().send_request("POST", "/v1/compact")
tablet.kill(signal.SIGTERM)
get_database_path(tablet).unlink()
tablet.start()
transaction_id = tablet.attempt_commit(build_add(board, "hose", -3), request_id="draw")
second_board = create_board()
check_condition(
    transaction_id is None and second_board == board,
    f"the cancelled request committed {transaction_id}; one request id created the boards {board} and {second_board}",
)
