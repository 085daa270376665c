"""Expected: with `--epochs`, a delta is shown whole or not at all, and continues after a cut link, after a kill of both
ends, and at the other archive. A commit between those meetings counts once. The control has one whole meeting.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.operations import build_create, build_draw, build_random_text, build_supply
from support.testbed import Link, Testbed, start_thread, wait_until

TASK_COUNT, NOTE_LENGTH, WINDOW_LENGTH = 4_400, 160, 120_000


def count_paths(archive):
    """Returns the numbers of started deltas, resumed deltas and state transfers."""
    counts = archive.get_status()["totals"]["path_counts"]
    return counts["delta_with_base"] + counts["delta_without_base"], counts["delta_resumed"], counts["transfer_started"]


def restart_node(node):
    node.kill_process()
    return testbed.start_node(node.data_directory, "--epochs")


def start_meeting(archive):
    """Returns the proxy and the thread of a meeting on a metered link."""
    proxy = testbed.start_proxy(archive, round_trip_s=0.1, link=Link(80_000))
    body = {"address": proxy.address, "metered": True, "relay": False}

    def request_meeting(node):
        try:
            node.send_request("POST", "/v1/sync", body)
        except OSError:
            assert node.process.wait() != 0

    return proxy, start_thread(request_meeting, tablet)


def download_window(archive):
    proxy, thread = start_meeting(archive)
    assert wait_until(lambda: proxy.byte_count >= WINDOW_LENGTH, 90, 0.02) is not None
    return proxy, thread


def commit_draw():
    """Returns the number of items that the tablet shows."""
    tablet.commit_operations(build_draw(board, 1))
    return len(tablet.read_items(board))


with Testbed() as testbed:
    first, second = (testbed.add_node(name, "--epochs", is_archive=True) for name in ("first", "second"))
    tablet, board = testbed.add_node("tablet", "--epochs"), first.create_board("Division A")
    first.commit_operations(build_supply(board))
    second.call_api("PATCH", "/v1/peers", {"add": [{"address": first.address}]})
    tablet.sync_with(first.address, join=[board])
    for index in range(TASK_COUNT):
        first.commit_operations(
            build_create(board, os.urandom(8).hex(), {"note": build_random_text(NOTE_LENGTH, index)})
        )
    first.commit_operations(build_draw(board, 10))
    assert wait_until(lambda: second.read_items(board) == first.read_items(board), 90, 1) is not None

    item_counts, path_counts = [commit_draw()], []
    if not IS_CONTROL:
        proxy, thread = download_window(first)
        proxy.close_sockets()
        thread.join()
        item_counts.append(commit_draw())
        download_window(first)
        path_counts.append(count_paths(first))
        tablet, first = restart_node(tablet), restart_node(first)
        item_counts.append(commit_draw())
        download_window(first)
        path_counts.append(count_paths(first))
        first.kill_process()
        tablet = restart_node(tablet)
        item_counts.append(commit_draw())
    proxy, thread = start_meeting(second)
    assert wait_until(lambda: tablet.read_items(board).keys() != {"hose"}, 120, 0.05) is not None
    # The lexicon follows the catch-up.
    byte_count = proxy.byte_count
    thread.join()
    path_counts.append(count_paths(second))
    tablet = restart_node(tablet)

    items = tablet.read_items(board)
    expected_counts = [(1, 0, 0)] if IS_CONTROL else [(1, 1, 0), (0, 1, 0), (0, 1, 0)]
    # The text has six bits in each byte. A window loses its opening and the bytes in flight.
    max_byte_count = TASK_COUNT * (NOTE_LENGTH * 3 // 4 + 40) - (len(item_counts) - 1) * WINDOW_LENGTH * 2 // 3
    check_condition(
        items == second.read_items(board)
        and items["hose"]["counters"]["count"] == 40 - 10 - len(item_counts)
        and set(item_counts) == {1}
        and path_counts == expected_counts
        and byte_count < max_byte_count,
        f"the tablet showed {item_counts} items and then {len(items)}, with {items['hose']['counters']}, after"
        f" {byte_count} of at most {max_byte_count} bytes in the last meeting; the archives' started deltas,"
        f" resumed deltas and transfers were {path_counts}",
    )
