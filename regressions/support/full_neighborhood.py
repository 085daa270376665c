"""A join of the largest replica set through a relay that already knows one."""

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create

OTHER_SET_COUNT, SET_SIZE = 0 if IS_CONTROL else 1, 250_000


def add_joiner(fleet, relay, index, *boards):
    """Starts a tablet that requests `boards`, and unknown ones up to SET_SIZE in all."""
    node = fleet.add_node(f"joiner-{index}")
    unknown_boards = (f"{(100 + index << 40) + counter:016x}" for counter in range(SET_SIZE - len(boards)))
    node.change_replica_set(join=[*boards, *unknown_boards])
    complete_meeting(node, relay)
    return node


def check_join_through_full_relay(round_trip_count):
    fleet = Fleet()
    archive, relay = fleet.add_node("archive", is_archive=True), fleet.add_node("relay")
    board = archive.create_board()
    archive.commit_operations(build_create(board, "task"))
    relay.create_board()  # It is no gateway.
    for other_index in range(OTHER_SET_COUNT):
        add_joiner(fleet, relay, other_index).kill()
    joiner = add_joiner(fleet, relay, OTHER_SET_COUNT, board)
    for _ in range(round_trip_count):
        complete_meeting(relay, archive, metered=True)
        complete_meeting(joiner, relay)
    state = get_board_info(joiner, board)["state"]
    check_condition(state == "active", f"after {round_trip_count} round trips the board is {state}")
