"""A tablet that repeats a request after a restore, while it does not know that `request_id`."""

import support.fleet
from support.case import BINARY, IS_CONTROL
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create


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
