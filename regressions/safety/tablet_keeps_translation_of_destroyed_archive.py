"""Expected: a tablet shows the archive's tasks of 0.3.0, also if its log has a destroyed archive's translation (O11).
Once: it replayed that on the snapshots of its rebase, and kept another task than the archive for good.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.late_reissue import build_operation, list_items
from support.meetings import add_tablet_without_history, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release


def check_operation(name, has_namesake, loses_create):
    use_previous_release()
    fleet = Fleet()
    archive, remote = (fleet.add_node(name, is_archive=True) for name in ("archive", "remote"))
    boards = {name: archive.create_board() for name in ("target", "next")}
    (target, following), (source, other, spare) = boards.values(), (archive.create_board() for _ in range(3))
    archive.commit_operations(build_create(other, "1" if has_namesake else "2", {"title": "second"}))
    create = build_create(source, "1", {"title": "first"})
    set_clocks(fleet, 30)
    if not loses_create:
        archive.commit_operations(create)
    author = add_tablet_without_history(fleet, "author", archive, source, target)
    editor = add_tablet_without_history(fleet, "editor", archive, target, following, spare)
    witness = add_tablet_without_history(fleet, "witness", archive, target, spare)
    holder, mate = (add_tablet_without_history(fleet, name, archive, target, following) for name in ("holder", "mate"))
    complete_meeting(remote, archive)
    set_clocks(fleet, 60)
    lost_ids = [author.commit_operations(create)] if loses_create else []
    lost_ids.append(author.commit_operations(build_move(source, "1", target)))
    for node in (author, editor, witness):
        sync_own_boards(node, remote)
    author.kill()
    # The holder gets only a part of this transaction, so it cannot upload the translation.
    editor.commit_operations(build_operation(name, boards), build_create(spare, "editor"))
    witness.commit_operations(build_create(spare, "witness"))
    upgrade_nodes(archive, remote, editor, witness, holder, mate)
    witness.sync_with(archive)
    for node in () if IS_CONTROL else (editor, holder):
        sync_own_boards(node, remote)
    remote.kill()
    for transaction_id in lost_ids:
        fleet.request_write_off(transaction_id, archive)
    sync_through(archive, witness, mate, holder, must_complete=False, round_count=2)
    mate.sync_with(holder)
    sync_through(archive, editor, holder, mate)
    shown = {node.name: list_items(node, boards) for node in (archive, editor, holder, mate)}
    assert shown["archive"], shown
    check_condition(all(items == shown["archive"] for items in shown.values()), f"after {name}, {shown}")
    fleet.close()


check_operation("edit", has_namesake=False, loses_create=False)
check_operation("edit", has_namesake=True, loses_create=False)
check_operation("move", has_namesake=False, loses_create=True)
