"""Expected: of two moves in sequence that lose to a third, only the last is listed.
Once: if 0.5.0 had written the second, and it reached the archive after the upgrade, all devices listed both.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_release_0_5

if not IS_CONTROL:
    use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, stopover, winning, losing = [archive.create_board() for _ in range(4)]
archive.commit_operations(build_create(source, "task"))
loser, winner = (add_holder(fleet, name, archive, *boards) for name in ("loser", "winner"))
loser.commit_operations(build_move(source, "task", stopover))
loser.sync_with(archive)
loser.commit_operations(build_move(stopover, "task", losing))
# Its own slot on that board would retract the mark.
loser.change_replica_set(leave=[stopover])
set_persistent_clocks(fleet, 60)
winner.commit_operations(build_move(source, "task", winning))
sync_through(archive, winner)
upgrade_nodes(archive, winner, loser)
sync_through(archive, loser, winner)
for node in fleet.nodes:
    conflicts = node.list_conflicts()
    listed = [(conflict["winner"], conflict["superseded_to"]) for conflict in conflicts]
    check_condition(listed == [(winning, losing)], f"{node.name} lists {conflicts}")
