"""Wrong wall clocks."""

import time

from fleet import Fleet, Violation, require

from .support import build_set, register_case, share_board


@register_case
def check_extreme_clock(fleet: Fleet) -> None:
    """A huge clock offset is refused at the start, or else later edits still win."""
    tablet = fleet.add_node("tablet")
    try:
        wrong = fleet.add_node("wrong", "--clock-offset-s", str(2**63 - 1))
    except Violation as error:
        require("clock" in str(error), str(error))
        return
    board = share_board(wrong, tablet)
    for value in range(70_000, 0, -1_000):
        tablet.commit(build_set(board, "task", value=value))
        actual = tablet.read_items(board)["task"]["fields"]["value"]
        require(actual == value, f"causal: an acknowledged set of {value} shows {actual}")


@register_case
def check_order_after_clock_correction(fleet: Fleet) -> None:
    """After a wrong clock is corrected and the fleet has synced, the later concurrent edit wins."""
    wrong, other = fleet.add_node("wrong", "--clock-offset-s", str(365 * 86_400)), fleet.add_node("other")
    board = share_board(wrong, other)
    wrong.set_clock(-int(time.time()))
    wrong.commit(build_set(board, "task", status="closed"))
    wrong.set_clock(0)
    wrong.sync(other)
    for node in (other, wrong):
        time.sleep(3)
        node.commit(build_set(board, "task", status=node.name))
    wrong.sync(other)
    status = other.read_items(board)["task"]["fields"]["status"]
    require(status == "wrong", f"the edit of {status!r} beat a concurrent edit that was made 3 s later")
