"""Expected: without an archive too, a field that a written-off transaction set has its earlier value (O11, G14).
Once: only an archive writes that value for a task of 0.3.0, so the task stays pending.
"""

import shutil

from support.case import IS_CONTROL, check_condition
from support.damage import remove_mirrored_entries
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
mover = fleet.add_node("mover")
boards = source, destination = [mover.create_board(name) for name in ("source", "destination")]
mover.commit_operations(build_create(source, "task", {"crew": "C-7"}))
editor, mate = (add_holder(fleet, name, mover, *boards) for name in ("editor", "mate"))
upgrade_nodes(*fleet.nodes)
editor.commit_operations(build_set(source, "task", status="done"))
move_id = mover.commit_operations(build_set(source, "task", crew="C-9"), build_move(source, "task", destination))
# The editor's repair names the stamp of the new `crew`, without its value.
complete_meeting(editor, mover)
mover.kill()
if not IS_CONTROL:
    editor.kill()
    remove_mirrored_entries(editor)
    shutil.rmtree(editor.directory + "/store")
    editor.start().sync_with(mate)
    fleet.request_write_off(move_id, mate)
sync_through(mate, editor, must_complete=False)
shown = [item["fields"] for board in boards for item in mate.read_items(board).values()]
expected = [{"crew": "C-9" if IS_CONTROL else "C-7", "status": "done"}]
check_condition(shown == expected, f"the mate shows {shown}, expected {expected}")
