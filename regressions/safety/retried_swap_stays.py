"""Expected: retried moves that exchange the boards of two tasks with one id are undone (A5).
Once: they stay, and a crew mate's later moves and edits are lost.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
item = "other" if IS_CONTROL else "task"
archive.commit_operations(build_create(second, item, {"title": "B"}))
scenario.read_outcome()
moves = [(first, "task", third), (second, item, first), (third, "task", second)]


def send_requests():
    for index, (source, name, target) in enumerate(moves):
        operations = [build_set(source, name, status="started"), build_move(source, name, target)]
        tablet.commit_operations(*operations, request_id=str(index))


backup = tablet.create_backup()
send_requests()
sync_through(archive, tablet, mate)
set_persistent_clocks(fleet, 300)
for source, name, target in reversed(moves):
    mate.commit_operations(build_set(target, name, status="done"), build_move(target, name, source))
complete_meeting(mate, archive)
expected = [{name: task["fields"] for name, task in archive.read_items(board).items()} for board in scenario.boards]
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
send_requests()
scenario.read_outcome()
archive.kill()
archive.start()
set_persistent_clocks(fleet, 4000)
outcome = scenario.read_outcome()
check_condition(outcome == expected, f"the boards have {outcome}, expected {expected}")
