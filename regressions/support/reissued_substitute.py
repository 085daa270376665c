"""A tablet with substitutes for the values of a transaction of 0.6.0, whose reissue it gets from the author."""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.substitute import create_log_gap, upgrade_running_nodes
from support.upgrades import use_release_0_6


def check_whole_reissue(has_late_edit: bool = False, has_later_move: bool = False) -> None:
    """Checks that a tablet shows all or none of the reissue. In the control it is from the binary under test."""
    if not IS_CONTROL:
        use_release_0_6()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    boards = first, second, third = [archive.create_board(name) for name in ("first", "second", "third")]
    archive.commit_operations(build_create(first, "task", {"priority": "normal"}))
    create_log_gap(fleet, archive, first)
    mover, crew = (add_holder(fleet, name, archive, *boards) for name in ("mover", "crew"))
    editor, late = (add_holder(fleet, name, archive, first) for name in ("editor", "late"))
    backup = archive.create_backup()
    late.commit_operations(build_set(first, "task", priority="low"))
    editor.commit_operations(build_set(first, "task", note="Two dogs"))
    set_persistent_clocks(fleet, 60)
    lost_id = mover.commit_operations(
        build_move(first, "task", second),
        build_set(second, "task", priority="high", crew=7),
        build_create(second, "witness"),
    )
    mover.sync_with(archive)
    for _ in range(2):
        editor.sync_with(archive, metered=True)
    if not IS_CONTROL:
        upgrade_running_nodes(fleet)
    archive.restore_backup(backup)
    editor.sync_with(archive, metered=True)
    fleet.request_write_off(lost_id, archive)
    sync_through(archive, editor, crew)
    if has_late_edit:
        sync_through(archive, late, crew)
    if has_later_move:
        crew.commit_operations(build_move(second if "task" in crew.read_items(second) else first, "task", third))
    for peer in (mover, mover, archive, mover, archive):
        crew.sync_with(peer)
        for node in (mover, crew):
            items = node.read_items(first) | node.read_items(second) | node.read_items(third)
            fields = items.get("task", {}).get("fields")
            if fields and "witness" in items:
                check_condition((fields["priority"], fields.get("crew")) == ("high", 7), f"{node.name} shows {items}")
    assert "witness" in items, "the reissue has not arrived"
    fleet.close()
