"""Expected: a tablet with one damaged file stays writable, and peers show its next commit (B6, S11). Once: a restored
tablet that was holding back an own transaction from before the restore refused writes on all boards after a recovery.
The control's transaction does not return.
"""

import shutil
import signal
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.damage import damage_log_frame
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task


def remove_store(node):
    shutil.rmtree(Path(node.directory, "store"))


def damage_first_frame(node):
    damage_log_frame(node, 0)


for apply_damage in (remove_store, damage_first_frame):
    fleet = Fleet()
    dispatcher, relay = fleet.add_node("dispatcher"), fleet.add_node("relay", "--relay-budget", "20kB")
    boards = maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
    tablet, mate = (add_holder(fleet, name, dispatcher, *boards) for name in ("tablet", "mate"))
    # The writer of this commit continues after the backup.
    tablet.commit_operations(build_create(orders, "early"))
    backup = tablet.create_backup()
    dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
    complete_meeting(tablet, dispatcher)
    tablet.commit_operations(build_create(maps, "note"))
    complete_meeting(tablet, relay)

    tablet.restore_backup(backup)
    tablet.kill(signal.SIGTERM)
    tablet.start()
    # The relay returns the note without the map that it follows.
    if not IS_CONTROL:
        complete_meeting(tablet, relay)
        assert tablet.get_status()["held_back_count"] == 1
    for round_index in range(2):
        tablet.commit_operations(build_create(orders, f"before-{round_index}"))
        shown = tablet.read_snapshot()["boards"]
        tablet.kill()
        (remove_store if round_index else apply_damage)(tablet)
        assert tablet.start().read_snapshot()["boards"] == shown
        dots = [tablet.attempt_commit(build_create(board, f"after-{board}-{round_index}")) for board in boards]
        check_condition(all(dots), f"after {apply_damage.__name__}, round {round_index} commits {dots}")
    complete_meeting(tablet, mate)
    is_equal = mate.read_snapshot()["boards"] == tablet.read_snapshot()["boards"]
    check_condition(is_equal, f"after {apply_damage.__name__}, the mate holds back the tablet's commits")
    fleet.close()
