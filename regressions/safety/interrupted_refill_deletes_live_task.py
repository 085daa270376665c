"""Expected: with two archives, the loss of one's disk removes no task, also if the link drops during its refill (G12,
G11, B1).
0.4.0: the refill stops between a delete and the move that beat it. The archive expires the delete, and the task
vanishes everywhere.
"""

import os

from support.beaten_delete import BeatenDelete
from support.case import IS_CONTROL
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet, Proxy

fleet = Fleet()
east, west = fleet.add_node("east", is_archive=True), fleet.add_node("west", is_archive=True)
empty_backup = east.create_backup()
scenario = BeatenDelete(fleet, east)
# The fleet's other transactions between the delete and the move.
for index in range(300):
    scenario.deleter.commit_operations(
        {
            "op": "create",
            "board": scenario.source,
            "item": f"item-{index}",
            "fields": {"note": os.urandom(1000).hex()},
        }
    )
scenario.move_and_edit_task(second_archive=west)
east.restore_backup(empty_backup)
east.sync_with(Proxy(west, cut_after_bytes=None if IS_CONTROL else 150_000))
set_persistent_clocks(fleet, 17 * DAY_S + 120)
for _ in range(2):
    west.sync_with(east)
scenario.run_meetings(3, east, west)
scenario.check_task_exists(east, west)
