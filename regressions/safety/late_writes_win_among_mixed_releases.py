"""Expected: in a fleet of 0.4.0 and 0.5.0 that is then upgraded, the latest move, delete and value of every task win on
every device, however late they arrive and whichever archive has expired what.
0.4.0: expiries destroy tasks and values.
"""

import os
import random

from support.case import check_condition
from support.clocks import DAY_S, set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

generator = random.Random(int(os.environ.get("REGRESSION_SEED", "1")))
use_release_0_4()
fleet = Fleet()
archives = [fleet.add_node(f"archive-{index}", is_archive=True) for index in range(2)]
boards = [archives[0].create_board(name) for name in "WXYZ"]
tasks = [f"task-{index}" for index in range(150)]
locations, fields = {task: generator.choice(boards) for task in tasks}, {task: {"title": task} for task in tasks}
archives[0].commit_operations(*[build_create(locations[task], task, fields[task]) for task in tasks])
replica_sets = [generator.sample(boards, generator.choice([2, 3, 4])) for _ in range(6)]
tablets = [add_holder(fleet, f"tablet-{index}", archives[0], *own) for index, own in enumerate(replica_sets)]
upgraded = [generator.choice(archives), *tablets[:3]]
upgrade_nodes(*upgraded, use_release=use_release_0_5)


def commit_random_operations(tablet, own_boards):
    # This waits for the maintenance after the change of the clock, whose repairs can move a task.
    tablet.send_request("POST", "/v1/compact")
    operations, states = [], tablet.read_snapshot()["boards"]
    shown = {task: board for board, state in states.items() for task in [*state["items"], *state.get("pending", {})]}
    for task in generator.sample(sorted(shown), len(shown) // 4):
        board, kind = shown[task], generator.choice(["set", "set", "move", "move", "delete"])
        # 0.4.0 omits a set that precedes a delete in its transaction.
        if kind == "set" or (generator.random() < 0.5 and (kind == "move" or tablet in upgraded)):
            written = {generator.choice("abc"): generator.choice([None, *range(9)])}
            operations.append(build_set(board, task, **written))
            fields[task] |= written
        if kind == "move":
            locations[task] = generator.choice([other for other in own_boards if other != board])
            operations.append(build_move(board, task, locations[task]))
        elif kind == "delete":
            locations[task] = None
            operations.append(build_delete(board, task))
    if operations:
        tablet.commit_operations(*operations)


for step in range(1, 41):
    if step == 31:
        set_persistent_clocks(fleet, 30 * 4 * DAY_S)
        upgrade_nodes(*fleet.nodes)
    set_clocks(fleet, step * 4 * DAY_S)
    commit_random_operations(*generator.choice(list(zip(tablets, replica_sets, strict=True))))
    generator.choice(archives).send_request("POST", "/v1/compact")
    first, second = generator.sample(fleet.nodes, 2)
    first.sync_with(second if first in archives or generator.random() < 0.3 else generator.choice(archives))
for archive in archives * 2:
    sync_through(archive, *[node for node in fleet.nodes if node is not archive])
for node in fleet.nodes:
    for board, state in node.read_snapshot()["boards"].items():
        for task in tasks:
            values = {name: value for name, value in fields[task].items() if value is not None}
            expected = values if locations[task] == board else None
            shown = state["items"].get(task, {}).get("fields")
            check_condition(shown == expected, f"{node.name} shows {task} on {board} as {shown}, expected {expected}")
