"""Expected: devices with the same transactions list the same lost moves for a winning board that they store (B5, I26).
0.5.0: an archive keeps the slots that 0.4.0 has saved without the mark of a repair. Tablets replay that repair, and
list it.
"""

import random

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_release_0_4


def move_random_tasks(tablet, generator):
    operations = []
    for board in replica_sets[tablet]:
        for item in tablet.read_items(board):
            if (draw := generator.random()) < 0.06:
                destination = generator.choice([other for other in replica_sets[tablet] if other != board])
                operations.append(build_move(board, item, destination))
            elif draw < 0.068:
                operations.append(build_delete(board, item))
    if operations:
        tablet.attempt_commit(*operations)


def collect_conflict_ids(node, winning_boards):
    return {conflict["id"] for conflict in node.list_conflicts() if conflict["winner"] in winning_boards}


for seed in (5, 7):
    if not IS_CONTROL:
        use_release_0_4()
    generator, fleet, replica_sets = random.Random(seed), Fleet(), {}
    archive = fleet.add_node("archive", is_archive=True)
    boards = [archive.create_board(f"b{index}") for index in range(5)]
    archive.commit_operations(*[build_create(generator.choice(boards), f"t{index}") for index in range(300)])
    for index in range(8):
        replica_set = boards if index < 3 else generator.sample(boards, generator.randint(2, 4))
        replica_sets[add_holder(fleet, f"tablet-{index}", archive, *replica_set)] = replica_set
    tablets = list(replica_sets)
    for step in range(60):
        set_clocks(fleet, step * 10)
        tablet = generator.choice(tablets)
        move_random_tasks(tablet, generator)
        if generator.random() < 0.4:
            move_random_tasks(tablet, generator)
        if generator.random() < 0.5:
            tablet.sync_with(generator.choice([archive] * 3 + [other for other in tablets if other != tablet]))
    if generator.random() < 0.6:
        sync_through(archive, *tablets)
    set_persistent_clocks(fleet, 700)
    upgrade_nodes(*fleet.nodes)
    sync_through(archive, *tablets, round_count=4)
    for tablet, replica_set in replica_sets.items():
        differing_ids = collect_conflict_ids(tablet, replica_set) ^ collect_conflict_ids(archive, replica_set)
        check_condition(not differing_ids, f"seed {seed}: only {tablet.name} or only the archive lists {differing_ids}")
    fleet.close()
