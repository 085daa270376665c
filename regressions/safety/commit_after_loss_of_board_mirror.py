"""Expected: a commit follows all that its device committed earlier (G1, B4). Once: a tablet that has lost its database
and its board mirror lacks the causal past of its own transaction. It accepts a write that cannot follow that one.
"""

import shutil
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
author, observer, courier = (fleet.add_node(name) for name in ("author", "observer", "courier"))
created_board, joined_board = author.create_board("created"), observer.create_board("joined")
observer.commit_operations(build_supply(joined_board, "past", 1))
author.sync_with(observer, join=[joined_board])
for node in (observer, courier):
    node.sync_with(author, join=[created_board])
author.commit_operations(build_supply(joined_board, "earlier", 1))
author.kill()
shutil.rmtree(author.directory + "/store")
if not IS_CONTROL:
    Path(author.directory, "board-mirror").unlink(missing_ok=True)
author.start().attempt_commit(build_supply(created_board, "later", 2))
courier.sync_with(author, relay=False)
observer.sync_with(courier)
earlier, later = find_count(observer, joined_board, "earlier"), find_count(observer, created_board, "later")
fleet.close()
check_condition(later is None or earlier == 1, f"the observer shows the later count {later} and the earlier {earlier}")
