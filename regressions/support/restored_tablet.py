"""A tablet that repeats a request after a restore, while it does not know that `request_id`."""

import support.fleet
from support.case import BINARY, IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_set, build_supply
from support.upgrades import upgrade_nodes, use_previous_release


def discard_request_ids(node):
    """Drops the archived history of `node`, so that it returns a restored tablet's transactions only as snapshots."""
    if not IS_CONTROL:
        node.send_request("POST", "/v1/compact")


class RestoredTablet:
    """An archive, a tablet and its crew mate, with the item `task` on the first of three `boards`."""

    def __init__(self):
        self.fleet = fleet = Fleet()
        self.archive = fleet.add_node("archive", is_archive=True)
        self.boards = [self.archive.create_board(name) for name in ("first", "second", "third")]
        self.archive.commit_operations(build_create(self.boards[0], "task"))
        self.tablet, self.mate = (add_holder(fleet, name, self.archive, *self.boards) for name in ("tablet", "mate"))

    def repeat_request(self, send_request, send_later_edit, is_after_meeting):
        """Calls `send_request` for the tablet, `send_later_edit` for the mate, and `send_request` after the restore.

        With `is_after_meeting`, the tablet shows both transactions by then, without the `request_id`: from snapshots,
        or trimmed by a release before 0.6. In the control it has them whole.
        """
        backup = self.tablet.create_backup()
        first_result = send_request(self.tablet)
        complete_meeting(self.tablet, self.archive)
        # An uplink carries archived transactions trimmed.
        complete_meeting(self.mate, self.archive, metered=not IS_CONTROL)
        if support.fleet.BINARY == BINARY and is_after_meeting:
            discard_request_ids(self.mate)
        send_later_edit(self.mate)
        set_persistent_clocks(self.fleet, 600)
        self.tablet.restore_backup(backup)
        if is_after_meeting or IS_CONTROL:
            sync_through(self.mate, self.tablet)
        assert send_request(self.tablet) != first_result or IS_CONTROL, "the retry has not committed"

    def repeat_transaction(self, operations, later_operations, is_after_meeting):
        """Like `repeat_request`, for two lists of operations."""
        self.repeat_request(
            lambda node: node.commit_operations(*operations, request_id="request"),
            lambda node: node.commit_operations(*later_operations),
            is_after_meeting,
        )

    def read_outcome(self):
        """The fields of the items on each of `boards`, once all devices have met the archive and show the same."""
        sync_through(self.archive, self.tablet, self.mate)
        shown = [[node.read_items(board) for board in self.boards] for node in self.fleet.nodes]
        assert all(boards == shown[0] for boards in shown), shown
        return [{item_id: item["fields"] for item_id, item in items.items()} for items in shown[0]]


def check_slow_retry(interrupt, expected_statuses=("done",)):
    """Calls `interrupt` for a tablet that has repeated a request with a slow clock. One commit must count."""
    scenario = RestoredTablet()
    tablet, board = scenario.tablet, scenario.boards[0]
    tablet.commit_operations(build_supply(board))
    complete_meeting(tablet, scenario.archive)
    request = [build_draw(board, 3), build_set(board, "task", status="done")]
    backup = tablet.create_backup()
    set_persistent_clocks(scenario.fleet, 600)
    scenario.mate.commit_operations(build_set(board, "task", status="assigned"))
    complete_meeting(tablet, scenario.mate)
    tablet.commit_operations(*request, request_id="request")
    complete_meeting(tablet, scenario.archive)
    tablet.restore_backup(backup)
    tablet.send_request("PUT", "/v1/clock", {"offset_s": -3600})
    tablet.commit_operations(*request, request_id="request")
    tablet.send_request("PUT", "/v1/clock", {"offset_s": 600})
    interrupt(tablet)
    status, count = read_status_and_count(scenario)
    check_condition(status in expected_statuses and count == 37, f"the status is {status!r} and the count {count}")


def check_released_retry(is_restored, is_upgraded_first, expected=("done", 37)):
    """Checks a repeated request of release 0.3.0, if its tablet is upgraded before or after a restore."""
    use_previous_release()
    scenario = RestoredTablet()
    archive, tablet, mate, board = scenario.archive, scenario.tablet, scenario.mate, scenario.boards[0]
    archive.commit_operations(build_supply(board))
    complete_meeting(tablet, archive)
    backup = tablet.create_backup()
    request = [build_draw(board, 3), build_set(board, "task", status="started")]
    tablet.commit_operations(*request, request_id="request")
    sync_through(archive, tablet, mate, round_count=1)
    mate.commit_operations(build_set(board, "task", status="done"))
    set_persistent_clocks(scenario.fleet, 600)
    upgrade_nodes(archive, mate)
    if is_upgraded_first or not is_restored:
        upgrade_nodes(tablet)
        complete_meeting(tablet, archive)
    if is_restored:
        tablet.restore_backup(backup)
    tablet.commit_operations(*request, request_id="request")
    shown = read_status_and_count(scenario)
    check_condition(shown == expected, f"the status and the count are {shown}, expected {expected}")


def read_status_and_count(scenario):
    """The status of the task and the count of the supply on the first board, once all devices show the same."""
    status = scenario.read_outcome()[0]["task"]["status"]
    return status, scenario.tablet.read_items(scenario.boards[0])["hose"]["counters"]["count"]
