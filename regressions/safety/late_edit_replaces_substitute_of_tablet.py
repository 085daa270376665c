"""Expected: without an archive, a late edit replaces the substitute of a written-off value (B1, O11, G14)."""

import shutil

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.damage import remove_mirrored_entries
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
mover = fleet.add_node("mover")
boards = source, destination = [mover.create_board(name) for name in ("source", "destination")]
mover.commit_operations(build_create(source, "task", {"crew": "C-7"}))
editor, mate, late = (add_holder(fleet, name, mover, *boards) for name in ("editor", "mate", "late"))
late.commit_operations(build_set(source, "task", crew="C-8"))
set_persistent_clocks(fleet, 60)
editor.commit_operations(build_set(source, "task", status="done"))
move_id = mover.commit_operations(
    build_set(source, "task", crew="C-9", truck=4), build_move(source, "task", destination)
)
# The editor's repair names the stamps of `crew` and `truck`, without their values. Only `truck` needs a substitute.
complete_meeting(editor, mover)
mover.kill()
if not IS_CONTROL:
    editor.kill()
    remove_mirrored_entries(editor)
    shutil.rmtree(editor.directory + "/store")
    editor.start().sync_with(mate)
    fleet.request_write_off(move_id, mate)
sync_through(mate, editor, must_complete=False)
sync_through(mate, late, editor, must_complete=False)
shown = [item["fields"] for board in boards for item in mate.read_items(board).values()]
expected = [{"status": "done"} | ({"crew": "C-9", "truck": 4} if IS_CONTROL else {"crew": "C-8"})]
check_condition(shown == expected, f"the mate shows {shown}, expected {expected}")
