"""Expected: a request is not answered with the result of one of 0.6.0 whose id only has the same hash (B1, A5, O4).
Of an alert, and of a transaction that has returned after a restore, 0.6.0 has kept only that hash.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_6

OLD_ID, NEW_ID = "draw-7978454", "draw-15961522" if IS_CONTROL else "draw-15961521"

use_release_0_6()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board, count=100))
creator, drawer, sender = (add_holder(fleet, name, archive, board) for name in ("creator", "drawer", "sender"))
old_transactions = []
for tablet in (creator, drawer):
    backup = tablet.create_backup()
    old_transactions.append(tablet.commit_operations(build_draw(board, 3), request_id=OLD_ID))
    sync_through(archive, tablet)
    tablet.restore_backup(backup)
    sync_through(archive, tablet)
alert = {"boards": [board], "text": "Wind shift", "request_id": OLD_ID}
old_alert = sender.send_request("POST", "/v1/alerts", alert)

upgrade_nodes(*fleet.nodes)
creator.commit_operations(build_create(board, "task"), request_id=NEW_ID)
drawer.commit_operations(build_draw(board, 10), request_id=NEW_ID)
new_alert = sender.send_request("POST", "/v1/alerts", alert | {"request_id": NEW_ID})
repeated = [tablet.commit_operations(build_draw(board, 3), request_id=OLD_ID) for tablet in (creator, drawer)]
assert repeated == old_transactions, repeated
assert sender.send_request("POST", "/v1/alerts", alert) == old_alert
sync_through(archive, creator, drawer, sender)
actual = ("task" in archive.read_items(board), read_count(archive, board), new_alert != old_alert)
check_condition(actual == (True, 84, True), f"the task, the count and the new alert are {actual}")
