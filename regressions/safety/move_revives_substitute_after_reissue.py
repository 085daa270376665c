"""Expected: once a written-off transaction is reissued, the fields that it set stay, also if a tablet that has not
heard of the reissue moves the task (B1, G5, I9, O10). An earlier fix: the move carries the archive's substitutes, which
have the stamps of the reissued values, and they win.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.substitute import create_log_gap, locate_task, run_variants, upgrade_running_nodes


def run_scenario(has_log_gap, has_old_entries):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    first, second, third = (archive.create_board(name) for name in ("first", "second", "third"))
    archive.commit_operations(build_create(first, "task", {"priority": "low"}))
    if has_log_gap:
        create_log_gap(fleet, archive, first)
    mover, editor = add_holder(fleet, "mover", archive, first, second), add_holder(fleet, "editor", archive, first)
    crew = add_holder(fleet, "crew", archive, first, second, third)
    backup = archive.create_backup()
    editor.commit_operations(build_set(first, "task", note="Two dogs"))
    # A tombstone that is not the first write of its second would start a search of the log by itself.
    set_persistent_clocks(fleet, 60)
    lost_id = mover.commit_operations(
        build_move(first, "task", second), build_set(second, "task", priority="urgent", crew=7)
    )
    mover.sync_with(archive)
    for _ in range(2):
        editor.sync_with(archive, metered=True)
    if has_old_entries:
        upgrade_running_nodes(fleet)
    archive.restore_backup(backup)
    editor.sync_with(archive, metered=True)
    fleet.request_write_off(lost_id, archive)
    sync_through(archive, editor, crew)
    board = locate_task(archive, first, second, has_old_entries)
    # The mover was only offline, so no transaction is lost.
    sync_through(archive, mover)
    print("after the reissue:", archive.read_items(second))
    if IS_CONTROL:
        crew.sync_with(archive)
    crew.commit_operations(build_move(second if IS_CONTROL else board, "task", third))
    sync_through(archive, crew, mover, editor)
    expected = {"priority": "urgent", "crew": 7, "note": "Two dogs"}
    for node in (archive, crew):
        fields = node.read_items(third)["task"]["fields"]
        check_condition(fields == expected, f"{node.name} shows {fields}, expected {expected}")
    fleet.close()


run_variants(run_scenario)
