"""Request ids, conflicts and the change stream."""

import http.client
import signal
from concurrent.futures import ThreadPoolExecutor

from faults import write_filler
from fleet import REQUEST_TIMEOUT_S, ApiError, Fleet, require

from .support import KIB, build_add, build_create, build_supply, generate_text, register_case, share_board


@register_case
def check_concurrent_request_id(fleet: Fleet) -> None:
    tablet = fleet.add_node("tablet")
    board = tablet.create_board()
    tablet.commit(build_supply(board))
    operation = build_add(board)
    with ThreadPoolExecutor(16) as executor:
        ids = set(
            executor.map(lambda index: tablet.commit(operation, request_id=str(index // 16)), range(800))
        )
    count = tablet.read_items(board)["supply"]["counters"]["count"]
    require(len(ids) == count == 50, f"50 request ids gave {len(ids)} transaction ids and the count {count}")


@register_case
def check_connection_burst(fleet: Fleet) -> None:
    """600 requests wait at once, on more connections than may be open without having shown the token."""
    tablet = fleet.add_node("tablet")
    assert tablet.process and tablet.api_address
    connections = [
        http.client.HTTPConnection(*tablet.api_address, timeout=REQUEST_TIMEOUT_S) for _ in range(600)
    ]
    tablet.process.send_signal(signal.SIGSTOP)
    for connection in connections:
        connection.request(
            "POST", "/v1/boards", b'{"name":"board"}', {"Authorization": f"Bearer {tablet.token}"}
        )
    tablet.process.send_signal(signal.SIGCONT)
    statuses = {connection.getresponse().status for connection in connections}
    require(max(statuses) < 300, f"available: the responses have the statuses {statuses}")
    count = tablet.get_status()["active_board_count"]
    require(count == len(connections), f"available: {count} boards exist, expected {len(connections)}")


@register_case
def check_archive_lists_new_board(fleet: Fleet) -> None:
    """A board that an archive learns of through its first entry is announced in the change stream."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    cursor = archive.call("POST", "/v1/read", {})["cursor"]
    board = share_board(tablet)
    tablet.sync(archive)
    replaced = [name for event in archive.list_changes(cursor) for name in event["replaced_boards"]]
    require(replaced == [board], f"change stream: replaced_boards are {replaced}, expected {[board]}")


@register_case
def check_overdrawn_supply(fleet: Fleet) -> None:
    """Both holders report a count below zero, also after a crash, until it is raised."""
    first, second = nodes = fleet.add_node("first"), fleet.add_node("second")
    board = share_board(first, second)
    first.commit(build_supply(board), build_add(board) | {"delta": 10})
    for deltas, expected in (((-7, -6), [("negative_count", -3)]), ((1, 2), [])):
        first.sync(second)
        for node, delta in zip(nodes, deltas, strict=True):
            node.commit(build_add(board) | {"delta": delta})
        first.sync(second)
        second.restart()
        for node in nodes:
            conflicts = node.call("GET", "/v1/conflicts")["conflicts"]
            actual = [(conflict["type"], conflict["value"]) for conflict in conflicts]
            require(actual == expected, f"conflicts: {node.name} lists {actual}, expected {expected}")


@register_case
def check_repeated_request_on_full_disk(fleet: Fleet) -> None:
    """A committed request gets its first result, also in a group commit with writes that do not fit."""
    disk = fleet.mount_disk("tablet")
    tablet = fleet.add_node("tablet", parent=disk)
    board = tablet.create_board()
    expected = tablet.commit(build_supply(board), request_id="first")
    text = generate_text(250 * KIB, 0)

    def commit_large_item(index: int) -> bool:
        try:
            tablet.commit(build_create(board, f"large-{index}", text=text))
        except ApiError as error:
            require(error.code == "storage_full", f"a write on a full disk failed with {error}")
            return False
        return True

    write_filler(disk / "filler")
    with ThreadPoolExecutor(4) as executor:
        writes = [executor.submit(commit_large_item, index) for index in range(300)]
        while not writes[-1].done():
            actual = tablet.commit(build_supply(board), request_id="first")
            require(actual == expected, f"request_id: returned {actual}, expected {expected}")
    require(not all(write.result() for write in writes), "set-up: every write fit on the full disk")
