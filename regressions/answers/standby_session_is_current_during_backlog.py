"""Expected: a live session is not `is_current` while a backlog that its archive has arrives from another archive.
0.6.0: each session keeps the result of its first catch-up.
"""

from support.case import IS_CONTROL, check_condition
from support.operations import build_large_task
from support.testbed import Link, Testbed, wait_until

TASK_COUNT = 6


def list_states():
    return [session["is_current"] for session in tablet.list_sessions()]


with Testbed() as testbed:
    first, second = (testbed.add_node(name, is_archive=True) for name in ("first", "second"))
    tablet, board = testbed.add_node("tablet"), first.create_board("Division A")
    tablet.sync_with(first.address, join=[board])
    second.call_api("PATCH", "/v1/peers", {"add": [{"address": first.address}]})
    link = Link(20_000)
    proxies = [testbed.start_proxy(archive, round_trip_s=0.7, link=link) for archive in (first, second)]
    proxies = proxies[:1] if IS_CONTROL else proxies
    tablet.call_api("PATCH", "/v1/peers", {"add": [{"address": proxy.address, "metered": True} for proxy in proxies]})
    assert wait_until(lambda: list_states() == [True] * len(proxies), 60) is not None
    for index in range(TASK_COUNT):
        first.commit_operations(build_large_task(board, f"task-{index}", 100_000))
    assert wait_until(lambda: len(second.read_items(board)) == TASK_COUNT, 60) is not None

    assert wait_until(lambda: sum(proxy.byte_count for proxy in proxies) > 200_000, 60) is not None
    states, item_count = list_states(), len(tablet.read_items(board))
    assert item_count < TASK_COUNT and len(states) == len(proxies)
    assert wait_until(lambda: len(tablet.read_items(board)) == TASK_COUNT and all(list_states()), 120) is not None
    check_condition(
        not any(states), f"the tablet showed {item_count} of {TASK_COUNT} tasks, and is_current was {states}"
    )
