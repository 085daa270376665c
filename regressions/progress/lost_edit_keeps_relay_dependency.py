"""Expected: data that a tablet only relays creates no dependency, and one lost database blocks nobody (G3, G11).
Once: if the tablet has also lost an unarchived transaction that it shows, it depends on both.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, own_board, other_board = (archive.create_board(name) for name in ("board", "own", "other"))
archive.commit_operations(*map(build_supply, (board, own_board, other_board)))
author, relay = add_holder(fleet, "author", archive, board), fleet.add_node("relay")
mate = fleet.add_node("mate", "--relay-budget", "0")
complete_join(mate, archive, own_board)
sync_through(relay, archive, author)
author.commit_operations(build_draw(board, 1))
sync_through(relay, author)
mate.commit_operations(build_draw(own_board, 2))
relay.change_replica_set(join=[own_board])
relay.sync_with(mate, relay=False)
assert find_count(relay, own_board, "hose") == 38
relay.kill(signal.SIGTERM)
if not IS_CONTROL:
    get_database_path(relay).unlink()
sync_through(archive, relay.start())
relay.change_replica_set(join=[other_board])
relay.commit_operations(build_draw(own_board, 5))
sync_through(archive, mate, relay, round_count=6)
counts = [find_count(relay, other_board, "hose"), find_count(archive, own_board, "hose")]
check_condition(
    counts == [40, 33], f"counts are {counts}, expected [40, 33]; missing: {archive.get_status()['missing']}"
)
