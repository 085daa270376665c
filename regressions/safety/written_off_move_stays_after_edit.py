"""Expected: a written-off transaction counts as empty, and a later edit follows its task to the source of the move.
Once: the move stayed without the draw of its transaction.
"""

from support.api import read_count
from support.case import check_condition
from support.meetings import complete_meeting
from support.operations import build_set
from support.written_off_move import WrittenOffMove

scenario = WrittenOffMove("AB", "AB", archive_count=2)
author, reader = scenario.tablets
scenario.move_task(author, "B")
scenario.meet_on_uplink(author, reader)
scenario.restore_backups()
complete_meeting(author, reader, metered=True)
author.commit_operations(build_set(scenario.boards["B"], "task", crew=2))
board, fields = scenario.write_off_and_locate_task()
count = read_count(scenario.archive, scenario.boards["A"])
is_atomic = (board, count) in [("A", 40), ("B", 39)]
check_condition(is_atomic and fields == {"title": "Line", "crew": 2}, f"got {board}, {fields} and the count {count}")
