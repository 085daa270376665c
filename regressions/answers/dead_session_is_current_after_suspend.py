"""Expected: after a suspend of an hour, a session with an archive that does not answer is not current, and ends.
24b4a28a measures silence on a clock that stops during a suspend, so it reports that session as current for 50 s more.
"""

import os
import signal
from pathlib import Path
from unittest import mock

from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
tablet.kill(signal.SIGTERM)
suspend_file = Path(fleet.directory, "suspend")
suspend_file.touch()
library = build_library(Path(__file__).parents[1] / "support/suspend.c")
with mock.patch.dict(os.environ, LD_PRELOAD=library, SUSPEND_FILE=str(suspend_file)):
    tablet.start()
assert tablet.sync_with(archive, live=True)["complete"]
assert wait_until(lambda: any(session["is_current"] for session in tablet.get_status()["sessions"]), 30) is not None
archive.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)


def list_sessions_after_suspend():
    """Each call suspends again, since the tablet may still be reading the archive's last bytes."""
    os.truncate(suspend_file, suspend_file.stat().st_size + 3600)
    return tablet.get_status()["sessions"]


def has_ended_after_commit():
    tablet.commit_operations(build_draw(board, 1))
    return not list_sessions_after_suspend()


is_current = wait_until(lambda: not any(session["is_current"] for session in list_sessions_after_suspend()), 15) is None
has_ended = wait_until(has_ended_after_commit, 15) is not None
check_condition(has_ended and not is_current, f"after a suspend, is_current is {is_current} and has_ended {has_ended}")
