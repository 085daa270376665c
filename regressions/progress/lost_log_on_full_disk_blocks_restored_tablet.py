"""Expected: a restored tablet that holds back returned own transactions stays writable after the loss of its
write-ahead log on a full disk (B6, S11). Open: it prefers the database's outdated list of returned entries to the
mirror's, and then refuses writes with `board_joining`. In the control only the checkpointed transaction returns.
"""

import shutil
import signal

from support.case import IS_CONTROL, check_condition
from support.damage import get_log_path
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_large_task
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", 64)
tablet, dispatcher = volume.node, fleet.add_node("dispatcher")
relays = [fleet.add_node(name, "--relay-budget", "20kB") for name in ("first", "second")]
boards = maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
complete_join(tablet, dispatcher, *boards)
backup = tablet.create_backup()
dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
complete_meeting(tablet, dispatcher)
for relay in relays:
    tablet.commit_operations(build_create(orders, relay.name))
    complete_meeting(tablet, relay)

tablet.kill()
for path in volume.path.iterdir():
    shutil.rmtree(path) if path.is_dir() else path.unlink()
shutil.copytree(backup, volume.path, dirs_exist_ok=True)
complete_meeting(tablet.start(), relays[0])
tablet.kill(signal.SIGTERM)
tablet.start()
if not IS_CONTROL:
    complete_meeting(tablet, relays[1])
assert tablet.get_status()["held_back_count"] == (1 if IS_CONTROL else 2)
tablet.commit_operations(build_create(orders, "before"))

tablet.kill()
get_log_path(tablet).unlink()
# An earlier write on the full disk would have released the reserve.
(volume.path / "store/reserve").unlink()
volume.fill_space()
tablet.start().kill()
volume.free_space()
tablet.start()
dots = [tablet.attempt_commit(build_create(board, f"after-{board}")) for board in boards]
fleet.close()
check_condition(all(dots), f"with free space, the commits after the recovery are {dots}")
