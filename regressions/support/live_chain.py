"""A chain of live sessions: an archive, a leader with a metered uplink, its crew mate, and a tablet of another crew."""

from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create
from support.testbed import wait_until


class LiveChain:
    """The archive has an edit on the tablet's board. No session is open yet."""

    def __init__(self):
        fleet = Fleet()
        self.archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
        self.board, crew_board = dispatcher.create_board(), dispatcher.create_board("crew")
        dispatcher.commit_operations(build_create(self.board, "first"), build_create(crew_board, "second"))
        complete_meeting(dispatcher, self.archive)
        self.leader = add_holder(fleet, "leader", self.archive, crew_board)
        self.mate = add_holder(fleet, "mate", self.archive, crew_board)
        self.tablet = add_holder(fleet, "tablet", self.archive, self.board)
        dispatcher.commit_operations(build_create(self.board, "order"))
        complete_meeting(dispatcher, self.archive)

    def compact_leader(self):
        """Puts the edit below the leader's relay floor, so that the leader never downloads it."""
        sync_own_boards(self.leader, self.archive)
        sync_own_boards(self.mate, self.leader)
        self.leader.send_request("POST", "/v1/compact")

    def open_sessions(self):
        self.leader.sync_with(self.archive, live=True, metered=True)
        self.mate.sync_with(self.leader, live=True)
        self.tablet.sync_with(self.mate, live=True)

    def wait_for_edit(self, timeout_s):
        """Returns whether the tablet shows the edit within `timeout_s`."""
        return wait_until(lambda: "order" in self.tablet.read_items(self.board), timeout_s) is not None
