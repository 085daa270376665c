"""Expected: a commit follows all that its device committed in earlier runs and still holds, also after a rebuild (G1,
B4).
0.4.0: restored entries on joining boards are no dependency of the next commit, so a peer shows the later without the
earlier.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
author, observer, courier = (fleet.add_node(name) for name in ("author", "observer", "courier"))
created_board, joined_board = author.create_board("created"), observer.create_board("joined")
author.change_replica_set(join=[joined_board])
for node in (observer, courier):
    node.change_replica_set(join=[created_board])
    node.sync_with(author)
author.commit_operations(build_supply(joined_board, "earlier", 1))
author.kill(signal.SIGTERM)
if not IS_CONTROL:
    truncate_database(author)
author.start()
author.commit_operations(build_supply(created_board, "later", 2))
courier.sync_with(author, relay=False)
observer.sync_with(courier)
earlier, later = find_count(observer, joined_board, "earlier"), find_count(observer, created_board, "later")
observer.sync_with(author)
assert find_count(observer, joined_board, "earlier") == 1, "the author does not hold the earlier transaction"
check_condition(
    later is None or earlier == 1,
    f"the observer shows the later count {later} and the earlier count {earlier}",
)
