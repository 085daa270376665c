"""Expected: a tablet that has lost the causal past of its own commit accepts writes on a board that lacks no part of it
(B6), also if its mirror was trimmed earlier in that run. Without the fix: the trim drops the run's only complete record
of the heads, and later records list only changes. The control restarts the tablet after the trim.
"""

import shutil
import signal
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_large_task, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = received, untouched, large = [archive.create_board(name) for name in ("received", "untouched", "large")]
archive.commit_operations(*map(build_supply, boards))
tablet = add_holder(fleet, "tablet", archive, *boards)
for _ in range(100):
    tablet.commit_operations({**build_large_task(large, "hose", 200_000), "op": "set"})
complete_meeting(tablet, archive, local=True)
tablet.send_request("POST", "/v1/compact")
assert Path(tablet.directory, "mirror").stat().st_size < 16 << 20, "the mirror is not trimmed"
if IS_CONTROL:
    tablet.kill(signal.SIGTERM)
    tablet.start()
outdated = add_holder(fleet, "outdated", archive, *boards)
archive.commit_operations(build_draw(received, 3))
complete_meeting(tablet, archive, local=True)
tablet.commit_operations(build_draw(received, 2))
tablet.kill()
shutil.rmtree(Path(tablet.directory, "store"))
Path(tablet.directory, "board-mirror").unlink()
tablet.start().sync_with(outdated, relay=False)
is_accepted = tablet.attempt_commit(build_draw(untouched, 1)) is not None
fleet.close()
check_condition(is_accepted, "the tablet refuses a write on an active board that lacks nothing")
