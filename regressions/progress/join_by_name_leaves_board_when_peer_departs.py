"""Expected: a board that a join by name has downloaded stays when the peer goes out of range afterwards (G5, B6).
Without the fix: every join by name dials the peer again to check its names. If that fails, the board is left.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet, Proxy
from support.meetings import complete_meeting
from support.operations import build_create


class SingleConnectionProxy(Proxy):
    """Refuses every connection after the first."""

    def get_target_port(self):
        self.listener.close()
        return super().get_target_port()


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Division A")
archive.commit_operations(build_create(board, "task"))
tablet = fleet.add_node("tablet")
complete_meeting(tablet, archive, names=True)

try:
    result = tablet.sync_with(archive if IS_CONTROL else SingleConnectionProxy(archive), join=["Division A"])
except ApiError as error:
    result = error
boards = tablet.read_snapshot()["boards"]
check_condition(board in boards, f"the tablet has left the downloaded board: {result}")
