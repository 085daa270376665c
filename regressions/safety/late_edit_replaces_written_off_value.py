"""Expected: a field that a written-off transaction has set gets the value of an earlier, concurrent edit, also if that
arrives after the write-off on a board that the task has left (B1, B2, O9, O11).
An earlier fix: the archive compares its substitute with the log only at its next start, so the edit is not shown.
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
    source, destination = (archive.create_board(name) for name in ("source", "destination"))
    archive.commit_operations(build_create(source, "task"))
    if has_log_gap:
        create_log_gap(fleet, archive, source)
    mover, late = (add_holder(fleet, name, archive, source, destination) for name in ("mover", "late"))
    editor = add_holder(fleet, "editor", archive, source)
    backup = archive.create_backup()
    editor.commit_operations(build_set(source, "task", note="Two dogs"))
    late.commit_operations(build_set(source, "task", priority="high"))
    set_persistent_clocks(fleet, 60)
    lost_id = mover.commit_operations(
        build_move(source, "task", destination), build_set(destination, "task", priority="urgent")
    )
    mover.sync_with(archive)
    mover.kill()
    # The archive's repair names the stamp of the new `priority` on `source`, without its value.
    for _ in range(2):
        editor.sync_with(archive, metered=True)
    if has_old_entries:
        upgrade_running_nodes(fleet)
    archive.restore_backup(backup)
    editor.sync_with(archive, metered=True)
    if IS_CONTROL:
        late.sync_with(archive)
    fleet.request_write_off(lost_id, archive)
    sync_through(archive, editor)
    board = locate_task(archive, source, destination, has_old_entries)
    sync_through(archive, late, editor)
    expected = {"priority": "high", "note": "Two dogs"}
    for node in (archive, late):
        fields = node.read_items(board)["task"]["fields"]
        check_condition(fields == expected, f"{node.name} shows {fields}, expected {expected}")
    fleet.close()


run_variants(run_scenario)
