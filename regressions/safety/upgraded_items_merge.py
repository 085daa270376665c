"""Expected: two different tasks with one id both survive concurrent moves to one board, also if 0.3.0 created them (B1,
I15, I16).
0.4.0: they become one task, and the other's title is on no board.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
destination, titles, crews = archive.create_board("destination"), ["Clear road", "Evacuate ranch"], []
for index, title in enumerate(titles):
    board, tablet = archive.create_board(f"source{index}"), fleet.add_node(f"tablet{index}")
    archive.commit_operations({"op": "create", "board": board, "item": "1", "fields": {"title": title}})
    tablet.change_replica_set(join=[board, destination])
    tablet.sync_with(archive)
    crews.append((tablet, board))
    time.sleep(1.1)
upgrade_nodes(*fleet.nodes, signal_number=signal.SIGKILL)
for tablet, board in crews:
    tablet.commit_operations({"op": "move", "board": board, "item": "1", "to": destination})
for tablet, _ in crews * 3:
    tablet.sync_with(archive)
shown = sorted(item["fields"]["title"] for item in archive.read_items(destination).values())
check_condition(shown == titles, f"the board shows {shown}, expected {titles}")
