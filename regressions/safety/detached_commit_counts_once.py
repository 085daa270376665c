"""Expected: a commit follows all that its device committed earlier, and counts once (G1, B4), also if the past of those
is archived, a tablet joins at the author, and the author loses its database again.
0.5.0: a tablet that has lost its database and its board mirror commits a draw that does not follow its earlier one.
"""

import shutil
from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
boards = created, joined = author.create_board("created"), archive.create_board("joined")
author.commit_operations(build_supply(created))
archive.commit_operations(build_supply(joined))
complete_join(author, archive, joined)
observer = add_holder(fleet, "observer", archive, *boards)
author.commit_operations(build_draw(joined, 1))
author.kill()
shutil.rmtree(author.directory + "/store")
if not IS_CONTROL:
    Path(author.directory, "board-mirror").unlink()
author.start().commit_operations(build_draw(created, 2))
author.kill()
shutil.rmtree(author.directory + "/store")
author.start().commit_operations(build_draw(created, 4))
check_condition(find_active_count(author, created) == 34, "the author does not show its own draws")

joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=[created])
joiner.sync_with(author, relay=False)
observer.sync_with(joiner, relay=False)
counts = [find_active_count(observer, board) for board in boards]
check_condition(counts[0] == 40 or counts[1] == 39, f"the observer shows only the later draws: {counts}")
sync_through(archive, author, observer, joiner)
for node in (archive, author, observer, add_holder(fleet, "newcomer", author, *boards)):
    counts = [find_active_count(node, board) for board in boards]
    check_condition(counts == [34, 39], f"{node.name} shows {counts}, expected [34, 39]")
