"""Expected: a tablet that has lost the causal past of its own commit refuses writes on exactly the boards that lack a
part of it, until a meeting (G1, B4, B6). It has lost its board mirror, and its write-ahead log or its database. After
the latter it joins at an outdated holder. The control keeps the board mirror.
"""

import shutil
import signal
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_log_frame
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

for loses_database in (False, True):
    fleet = Fleet()
    mate = fleet.add_node("mate")
    boards = received, written, untouched = [mate.create_board(name) for name in ("received", "written", "untouched")]
    mate.commit_operations(*map(build_supply, boards))
    tablet, outdated = (add_holder(fleet, name, mate, *boards) for name in ("tablet", "outdated"))
    tablet.kill(signal.SIGTERM)
    tablet.start()
    for board in (received, written):
        mate.commit_operations(build_draw(board, 3))
        complete_meeting(tablet, mate)
        tablet.commit_operations(build_draw(written, 2))
    tablet.kill()
    if loses_database:
        shutil.rmtree(Path(tablet.directory, "store"))
    else:
        damage_log_frame(tablet, 0)
    if not IS_CONTROL:
        Path(tablet.directory, "board-mirror").unlink()
    tablet.start().sync_with(outdated, relay=False)
    tablet.kill()
    tablet.start()
    accepted = [tablet.attempt_commit(build_draw(board, 1)) is not None for board in boards]
    counts = [find_count(tablet, board, "hose") for board in boards]
    expected = ([True] * 3, [36, 32, 39]) if IS_CONTROL else ([False, False, True], [40, 40, 39])
    check_condition((accepted, counts) == expected, f"loses_database {loses_database}: {accepted}, {counts}")
    sync_through(mate, tablet)
    for board in () if IS_CONTROL else (received, written):
        tablet.commit_operations(build_draw(board, 1))
    sync_through(mate, tablet)
    counts = [find_count(node, board, "hose") for node in (tablet, mate) for board in boards]
    check_condition(counts == [36, 32, 39] * 2, f"loses_database {loses_database}: after meetings {counts}")
    fleet.close()
