"""The mirror must hold every unarchived own transaction when the database is lost."""

import shutil
import signal

from fleet import Fleet, require

from .support import KIB, build_add, build_create, build_set, build_supply, register_case, share_board


@register_case
def check_request_id_after_torn_mirror(fleet: Fleet) -> None:
    """A crash cuts the mirror's last record. The next start completes it, before the database is lost."""
    node = fleet.add_node("tablet")
    board = node.create_board()
    node.commit(build_supply(board))
    expected = node.commit(build_add(board), request_id="once")
    node.stop()
    mirror = node.directory / "mirror"
    mirror.write_bytes(mirror.read_bytes()[:-1])
    node.start()
    node.commit(build_create(board, "later"))
    node.stop()
    shutil.rmtree(node.directory / "store")
    node.start()
    actual = node.commit(build_add(board), request_id="once")
    require(actual == expected, f"request_id: got {actual}, expected {expected}")


@register_case
def check_damaged_mirror(fleet: Fleet) -> None:
    """A start repairs a mirror of unchanged length, also after a run that was killed at its first commit."""
    node = fleet.add_node("tablet")
    board, left_board = share_board(node), node.create_board()
    node.commit(build_supply(board))
    node.call("PATCH", "/v1/replica-set", {"leave": [left_board]})
    operations = build_add(board), build_set(board, "task", text="x" * 200 * KIB)
    expected = [node.commit(*operations, request_id=str(index)) for index in range(40)]
    node.stop(signal.SIGTERM)
    mirror = node.directory / "mirror"
    mirror.write_bytes(bytes(mirror.stat().st_size))
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        node.start()
        expected.append(node.commit(build_add(board), request_id=str(len(expected))))
        node.stop(signal_number)
    shutil.rmtree(node.directory / "store")
    node.start()
    boards = list(node.call("POST", "/v1/read", {})["boards"])
    require(boards == [board], f"saved: the active boards are {boards}, expected {[board]}")
    count = node.read_items(board)["supply"]["counters"]["count"]
    require(count == len(expected), f"saved: the count is {count}, expected {len(expected)}")
    actual = [node.commit(build_add(board), request_id=str(index)) for index in range(count)]
    require(actual == expected, "request_id: a repeated request returned another id")


@register_case
def check_trimmed_mirror(fleet: Fleet) -> None:
    """A crash follows the trim of a long mirror. Later transactions survive the loss of the database."""
    archive, node = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board = share_board(archive, node)
    for index in range(90):
        node.commit(build_set(board, "task", text=str(index).ljust(200 * KIB)))
    node.sync(archive)
    node.compact()
    length = (node.directory / "mirror").stat().st_size
    require(length < 8 * KIB * KIB, f"the mirror has {length} bytes after its transactions were archived")
    node.restart()
    node.commit(build_create(board, "unarchived"))
    expected = node.read_items(board)
    node.stop()
    shutil.rmtree(node.directory / "store")
    node.start()
    node.sync(archive)
    for holder in (node, archive):
        require(holder.read_items(board) == expected, f"saved: {holder.name} lacks a transaction")
