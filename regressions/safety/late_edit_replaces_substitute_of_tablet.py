"""Expected: without an archive, a late edit replaces the substitute of a written-off value (B1, O11, G14).
If the entries come from 0.6.0 and the logs have a gap, the substitute has the written-off stamp. The edit has a lower
one, so only a comparison with the log shows it.
"""

import shutil

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.damage import remove_mirrored_entries
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_random_text, build_set
from support.substitute import destroy_edit, upgrade_running_nodes
from support.upgrades import use_release_0_6


def run_scenario(late_fields, has_old_entries):
    fleet = Fleet()
    mover = fleet.add_node("mover")
    boards = source, destination = [mover.create_board(name) for name in ("source", "destination")]
    mover.commit_operations(build_create(source, "task", {"crew": "C-7"}))
    editor, mate, late = (add_holder(fleet, name, mover, *boards) for name in ("editor", "mate", "late"))
    photo = build_random_text(12_000, seed=1)
    if has_old_entries:
        retired = add_holder(fleet, "retired", mover, source)
        for status in (photo, "new"):
            retired.commit_operations(build_set(source, "task", status=status))
        sync_through(retired, mover, editor, mate, late, round_count=1)
        retired.kill()
    late.commit_operations(build_set(source, "task", **late_fields))
    set_persistent_clocks(fleet, 60)
    editor.commit_operations(build_set(source, "task", status="done"))
    move_id = mover.commit_operations(
        build_set(source, "task", crew="C-9", truck=4), build_move(source, "task", destination)
    )
    # The editor's repair names the stamps of `crew` and `truck`, without their values. Only `truck` needs a substitute.
    complete_meeting(editor, mover)
    mover.kill()
    if has_old_entries:
        upgrade_running_nodes(fleet)
        for node in (mate, late):
            destroy_edit(node, source, photo, remove_mirrored_entries)
    if not IS_CONTROL:
        editor.kill()
        remove_mirrored_entries(editor)
        shutil.rmtree(editor.directory + "/store")
        editor.start().sync_with(mate)
        fleet.request_write_off(move_id, mate)
    sync_through(mate, editor, must_complete=False)
    if not IS_CONTROL:
        fields = mate.read_items(destination if has_old_entries else source).get("task", {}).get("fields")
        check_condition(fields == {"crew": "C-7", "status": "done"}, f"before the late edit the mate shows {fields}")
    sync_through(mate, late, editor, must_complete=False)
    shown = [item["fields"] for board in boards for item in mate.read_items(board).values()]
    expected = [{"status": "done"} | ({"crew": "C-9", "truck": 4} if IS_CONTROL else late_fields)]
    check_condition(shown == expected, f"the mate shows {shown}, expected {expected}")
    fleet.close()


run_scenario({"crew": "C-8"}, has_old_entries=False)
run_scenario({"crew": "C-8", "truck": 2}, has_old_entries=False)
use_release_0_6()
run_scenario({"crew": "C-8", "truck": 2}, has_old_entries=True)
