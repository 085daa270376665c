"""Sets up an archive whose log lacks an operation on a task, so that it cannot search that task for lost versions.

It then writes substitutes for written-off values, but only if their entries come from release 0.6.0 or earlier.
"""

import signal
from collections.abc import Callable

from support.case import IS_CONTROL
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet, Node
from support.meetings import complete_join, complete_meeting
from support.operations import build_random_text, build_set
from support.upgrades import upgrade_nodes, use_release_0_6


def create_log_gap(fleet: Fleet, archive: Node, board: str, name: str = "note", value: object = "") -> None:
    """Destroys the last copy of an edit of the field `name` of `task` on `board`, which a later one sets to `value`."""
    retired, photo = fleet.add_node("retired"), build_random_text(12_000, seed=1)
    complete_join(retired, archive, board)
    retired.commit_operations(build_set(board, "task", **{name: photo}))
    complete_meeting(retired, archive)
    retired.kill()
    archive.commit_operations(build_set(board, "task", **{name: value}))
    destroy_edit(archive, board, photo, remove_log_mirror)


def destroy_edit(node: Node, board: str, text: str, remove_second_copy: Callable[[Node], None]) -> None:
    """Makes `node` lose the entry that has written `text`, of 12,000 characters, to `task` on `board`."""
    node.kill(signal.SIGTERM)
    remove_second_copy(node)
    path = get_database_path(node)
    flip_byte(path, max(path.read_bytes().find(text[start : start + 32].encode()) for start in (6000, 6100)))
    node.start().send_request("GET", f"/v1/boards/{board}/item/history?id=task")


def run_variants(run_scenario: Callable[..., None]) -> None:
    """Calls `run_scenario` with and without a log gap, and then with a gap on release 0.6.0, which has no dots."""
    run_scenario(has_log_gap=True, has_old_entries=False)
    run_scenario(has_log_gap=False, has_old_entries=False)
    use_release_0_6()
    run_scenario(has_log_gap=True, has_old_entries=True)


def upgrade_running_nodes(fleet: Fleet) -> None:
    """Restarts each running node of `fleet` with the binary under test."""
    upgrade_nodes(*(node for node in fleet.nodes if node.process))


def locate_task(archive: Node, source: str, destination: str, has_old_entries: bool) -> str:
    """Returns the board of `task` after its move's write-off. Only with substitutes does it stay on `destination`."""
    # A control also runs on binaries without dots, which write substitutes for every entry.
    has_substitutes = has_old_entries or (IS_CONTROL and "task" in archive.read_items(destination))
    board = destination if has_substitutes else source
    assert "task" in archive.read_items(board), f"has_old_entries is {has_old_entries}: {archive.read_snapshot()}"
    return board
