"""Expected: a restored tablet of release 0.6.0 that holds back a returned own transaction stays writable if its first
start after the upgrade finds the database missing (B6, S11). Open: it waits for that transaction, and refuses
writes with `board_joining`. In the control the upgraded tablet has started once before the loss.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task
from support.upgrades import use_binary_under_test, use_release_0_6

use_release_0_6()
fleet = Fleet()
dispatcher, relay = fleet.add_node("dispatcher"), fleet.add_node("relay", "--relay-budget", "20kB")
boards = maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
tablet = add_holder(fleet, "tablet", dispatcher, *boards)
backup = tablet.create_backup()
dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
complete_meeting(tablet, dispatcher)
tablet.commit_operations(build_create(maps, "note"))
complete_meeting(tablet, relay)

tablet.restore_backup(backup)
complete_meeting(tablet, relay)
assert tablet.get_status()["held_back_count"] == 1
tablet.kill(signal.SIGTERM)
use_binary_under_test()
if IS_CONTROL:
    tablet.start().commit_operations(build_create(orders, "before"))
    tablet.kill(signal.SIGTERM)
get_database_path(tablet).unlink()
tablet.start()
dots = [tablet.attempt_commit(build_create(board, f"after-{board}")) for board in boards]
fleet.close()
check_condition(all(dots), f"the commits after the recovery are {dots}")
