"""Expected: data that a device only relays creates no dependency, and one lost disk blocks nobody (G3, G11, B11).
Without the fix: a device without boards loses its database while it relays an unarchived draw. It can then join no
board until the author returns.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, relay = fleet.add_node("archive", is_archive=True), fleet.add_node("relay")
board, other_board = archive.create_board("board"), archive.create_board("other")
archive.commit_operations(build_supply(board), build_supply(other_board))
author = add_holder(fleet, "author", archive, board)
sync_through(relay, archive, author)
author.commit_operations(build_draw(board, 1))
sync_through(relay, author)
relay.kill(signal.SIGTERM)
if not IS_CONTROL:
    get_database_path(relay).unlink()
sync_through(archive, relay.start())
relay.change_replica_set(join=[other_board])
sync_through(archive, relay)
created_board = relay.create_board("created")
relay.commit_operations(build_supply(created_board))
sync_through(archive, relay)
counts = [find_count(relay, other_board, "hose"), find_count(archive, created_board, "hose")]
check_condition(
    counts == [40, 40],
    f"the relay reads {counts[0]} on the board that it joined, and the archive {counts[1]} on the one that the relay "
    f"created; missing: {archive.get_status()['missing']}",
)
