"""Expected: a commit follows all that its device committed earlier (G1, B4). Without the fix: if a rebuild has lost
the causal past of a restored transaction, a commit before the next meeting cannot follow it.
"""

import shutil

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
if not IS_CONTROL:
    shutil.rmtree(author.directory + "/store")
author.start().attempt_commit(build_supply(created_board, "later", 2))
courier.sync_with(author, relay=False)
observer.sync_with(courier)
earlier, later = find_count(observer, joined_board, "earlier"), find_count(observer, created_board, "later")
check_condition(later is None or earlier == 1, f"the observer shows the later count {later} and the earlier {earlier}")
