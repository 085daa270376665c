"""A tablet joins a board that was closed a day earlier, and first gets an outdated, open copy of it."""

import itertools

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet
from support.meetings import sync_through


def check_keep_closed(prepare_join):
    """Checks that only `keep_closed` decides whether the tablet keeps the board, whatever its clock reads.

    `prepare_join(fleet)` returns the archive that has the closing, the tablet, the board, and the peer with the open
    copy.
    """
    for keep_closed, error_s in itertools.product((True, False), (0,) if IS_CONTROL else (0, -2 * DAY_S, 2 * DAY_S)):
        fleet = Fleet()
        archive, tablet, board, source = prepare_join(fleet)
        for node in fleet.nodes:
            node.send_request("PUT", "/v1/clock", {"offset_s": DAY_S + (error_s if node is tablet else 0)})
        tablet.send_request("PATCH", "/v1/replica-set", {"join": [board], "keep_closed": keep_closed})
        sync_through(source, tablet, round_count=1)
        info = get_board_info(tablet, board)
        assert (info["state"], info["closed"]) == ("active", False), info
        tablet.kill()
        tablet.start()
        sync_through(archive, tablet)
        info, expected = get_board_info(tablet, board), "active" if keep_closed else "absent"
        fleet.close()
        check_condition(
            (info["state"], info["closed"]) == (expected, True),
            f"with keep_closed {keep_closed} and a clock error of {error_s} s, the tablet lists {info}",
        )
