"""Expected: a tablet that has lost the causal past of its own commit, and commits again, refuses writes after further
damage on exactly the boards that lack a part of that commit's past (B4, B6). With its board mirror it still shows that
commit (S11). Once: it refused them on all boards. The control has no further damage.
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


def damage_files(tablet, names):
    tablet.kill()
    if "log" in names:
        damage_log_frame(tablet, 0)
    if "store" in names:
        shutil.rmtree(Path(tablet.directory, "store"))
    if "board-mirror" in names:
        Path(tablet.directory, "board-mirror").unlink()


for names in (["store"], ["log"], ["store", "board-mirror"], ["log", "board-mirror"]):
    fleet = Fleet()
    mate = fleet.add_node("mate")
    boards = [mate.create_board(name) for name in ("incomplete", "written", "received", "untouched")]
    incomplete, written, received, _ = boards
    mate.commit_operations(*map(build_supply, boards))
    tablet, outdated, sender = (add_holder(fleet, name, mate, *boards) for name in ("tablet", "outdated", "sender"))
    mate.commit_operations(build_draw(incomplete, 3))
    complete_meeting(tablet, mate)
    tablet.commit_operations(build_draw(incomplete, 2))
    damage_files(tablet, ["store", "board-mirror"])
    tablet.start().sync_with(outdated, relay=False)
    sender.commit_operations(build_draw(received, 5))
    tablet.sync_with(sender, relay=False)
    tablet.kill(signal.SIGTERM)
    tablet.start().commit_operations(build_draw(written, 1))

    damage_files(tablet, [] if IS_CONTROL else names)
    tablet.start().sync_with(outdated, relay=False)
    accepted = [tablet.attempt_commit(build_draw(board, 4)) is not None for board in boards]
    counts = [find_count(tablet, board, "hose") for board in boards]
    expected = [False, True, True, True], [40, 35, 31, 36]
    if "board-mirror" in names and not IS_CONTROL:
        has_draw = "store" not in names
        expected = [False, False, has_draw, True], [40, 40, 31 if has_draw else 40, 36]
    check_condition((accepted, counts) == expected, f"after damage to {names}: {accepted}, {counts}")
    sync_through(mate, sender, tablet)
    for board, is_accepted in zip(boards, accepted, strict=True):
        if not is_accepted:
            tablet.commit_operations(build_draw(board, 4))
    sync_through(mate, tablet)
    counts = [find_count(node, board, "hose") for node in (tablet, mate) for board in boards]
    check_condition(counts == [31, 35, 31, 36] * 2, f"after damage to {names} and meetings: {counts}")
    fleet.close()
