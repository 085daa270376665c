"""A stale crew that keeps writing behind three relays, whose meetings at both ends of the chain are cut."""

import contextlib
import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_add, build_large_task, build_supply

ROUND_TRIP_COUNT = 15
UPLINK_WINDOW_BYTES = 1 << 20 if IS_CONTROL else 22_000
MARKER_DELTA = 1_000


def check_stale_crew(
    *,
    task_counts,
    tablet_sets,
    relay_sets,
    current_relay_indexes,
    small_relay_indexes,
    joined_names,
    written_names,
    local_bytes,
    compacts_archive=True,
    joins_unknown_board=True,
    joiner_index=0,
):
    """Each board is named by a letter. The tablet `joiner_index` also joins `joined_names`."""
    fleet = Fleet()
    archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
    boards = {name: depot.create_board(name) for name in task_counts}
    for name, board in boards.items():
        tasks = (build_large_task(board, f"i{index}", 1_000) for index in range(task_counts[name]))
        depot.commit_operations(build_supply(board), *tasks)
    complete_meeting(depot, archive)
    tablets, relays = (
        [add_holder(fleet, f"{prefix}{index}", archive, *map(boards.get, names)) for index, names in enumerate(sets)]
        for prefix, sets in (("t", tablet_sets), ("r", relay_sets))
    )
    depot.commit_operations(*(build_add(boards[name], "hose", MARKER_DELTA) for name in "ABC"))
    complete_meeting(depot, archive)
    unknown_boards = [fleet.add_node("away").create_board()] if joins_unknown_board else []
    joins = {joiner_index: [*map(boards.get, joined_names)]}
    joins.setdefault(0, []).extend(unknown_boards)
    for index, joined_boards in joins.items():
        tablets[index].change_replica_set(join=joined_boards)
    for index in current_relay_indexes:
        complete_meeting(relays[index], archive, relay=False)
    for node in [relays[0]] + [archive] * compacts_archive:
        node.send_request("POST", "/v1/compact")
    for index in small_relay_indexes:
        relays[index].kill(signal.SIGTERM)
        relays[index].options += ["--relay-budget", "60000"]
        relays[index].start()

    for round_index in range(ROUND_TRIP_COUNT):
        counts = []
        for tablet, names in zip(tablets, tablet_sets, strict=True):
            tablet.commit_operations(build_add(boards[names[0]], "hose", 1))
            with contextlib.closing(Proxy(relays[0], cut_after_bytes=1 << 20 if IS_CONTROL else local_bytes)) as proxy:
                tablet.sync_with(proxy)
            counts.append(read_count(tablet, boards[names[0]]))
        statuses = [tablet.get_status() for tablet in tablets]
        waiting_count = sum(status["joining_board_count"] + status["needs_snapshots"] for status in statuses)
        waiting_count -= len(unknown_boards)
        is_current = min(counts) > MARKER_DELTA and waiting_count == 0
        if is_current:
            break
        if written_names:
            depot.commit_operations(*(build_add(boards[name], "hose", 1) for name in written_names))
            complete_meeting(depot, archive)
        for index in (0, 1):
            complete_meeting(relays[index], relays[index + 1])
        sync_in_window(relays[2], archive, UPLINK_WINDOW_BYTES)
        for index in (1, 0):
            complete_meeting(relays[index], relays[index + 1])
        set_persistent_clocks(fleet, 600 * (round_index + 1))
    fleet.close()
    print("round trips:", round_index + 1)
    check_condition(is_current, f"the crew reads {counts}, with {waiting_count} open joins and rebases")
