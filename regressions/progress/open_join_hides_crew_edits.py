"""Expected: one complete meeting brings a crew mate's edits on the common board, also while a join is open (R3, B12).
0.5.0: after two catch-ups have overtaken the join, the tablet holds those edits back for an hour to four days.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_draw, build_supply

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
crew, joined, other = boards = [depot.create_board(name) for name in ("crew", "joined", "other")]
depot.commit_operations(*map(build_supply, boards))
complete_meeting(depot, archive)
leader, joiner = (add_holder(fleet, name, archive, crew) for name in ("leader", "joiner"))
courier = add_holder(fleet, "courier", archive, other)
if not IS_CONTROL:
    joiner.change_replica_set(join=[joined])
complete_meeting(joiner, courier)
for round_index in range(3):
    complete_meeting(courier, archive)
    depot.commit_operations(build_draw(other, 1))
    complete_meeting(depot, archive)
    sync_own_boards(leader, archive)
    depot.commit_operations(build_draw(crew, 1), build_draw(joined, 1))
    complete_meeting(depot, archive)
    sync_own_boards(leader, archive)
    complete_meeting(joiner, leader)
    if round_index < 2:
        complete_meeting(joiner, courier)
leader.commit_operations(build_create(crew, "evacuate"))
reports = [complete_meeting(joiner, leader) for _ in range(5)]
print(reports[-1], joiner.get_status())
items = joiner.read_items(crew)
check_condition(
    "evacuate" in items,
    f"after 5 complete meetings the joiner shows {sorted(items)} and count {find_count(joiner, crew, 'hose')}",
)
