"""A task moves from A to B, a witness edits it there, and the move is written off. The edit follows the task to A."""

from support.api import send_query
from support.case import check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release


def check_edit_in_history(is_move_lost, is_released):
    """With `is_released`, release 0.3.0 creates the task."""
    if is_released:
        use_previous_release()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    source, destination = archive.create_board("A"), archive.create_board("B")
    create = archive.commit_operations(build_create(source, "task", {"status": "open"}))
    if is_released:
        upgrade_nodes(archive)
    author = add_holder(fleet, "author", archive, source, destination)
    witness = add_holder(fleet, "witness", archive, destination)
    backup = archive.create_backup()
    lost_move = author.commit_operations(build_move(source, "task", destination))
    complete_meeting(author, archive)
    complete_meeting(witness, archive, relay=False)
    edit = witness.commit_operations(build_set(destination, "task", status="done"))
    author.kill()
    if is_move_lost:
        archive.restore_backup(backup)
        complete_meeting(witness, archive, relay=False)
        fleet.request_write_off(lost_move, archive)
    sync_through(archive, witness)

    board = source if is_move_lost else destination
    item = send_query(archive, f"/v1/boards/{board}/item", id="task")
    history = send_query(archive, f"/v1/boards/{board}/item/history", id="task")
    assert item["fields"] == {"status": "done"}, item
    listed = [change["transaction"] for change in history["changes"]]
    check_condition(
        edit in listed or not history["is_complete"],
        f"the create is {create} and the edit {edit}, but the complete history lists {listed}",
    )
