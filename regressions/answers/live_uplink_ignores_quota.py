"""Expected: once the uplinks have carried `--uplink-quota` in a day, they download no relay data (R15).
0.4.0: the quota stops only requests. In a live session the peer goes on pushing the transactions of boards that
the tablet does not store, without any bound.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_large_task

QUOTA_BYTES = 50_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
courier = fleet.add_node("courier", "--courier", "--uplink-quota", str(QUOTA_BYTES))
dispatcher = fleet.add_node("dispatcher")
own_board, other_board = archive.create_board("own"), dispatcher.create_board("other")
complete_join(courier, archive, own_board)


def count_uplink_bytes():
    """The quota counts both directions."""
    links = courier.get_status()["links"]
    return sum(link["bytes_received"] + link["bytes_sent"] for link in links if link["is_uplink"])


complete_meeting(courier, archive, metered=True, live=not IS_CONTROL)
byte_counts = []
for batch in range(2):
    for index in range(50):
        dispatcher.commit_operations(build_large_task(other_board, f"task-{batch}-{index}", 8_000))
        complete_meeting(dispatcher, archive)
    if IS_CONTROL:
        complete_meeting(courier, archive, metered=True)
    time.sleep(1)
    byte_counts.append(count_uplink_bytes())
assert byte_counts[0] > QUOTA_BYTES, byte_counts
fleet.close()
added_bytes = byte_counts[1] - byte_counts[0]
check_condition(
    added_bytes < 20_000,
    f"the uplink had carried {byte_counts[0]} bytes with a quota of {QUOTA_BYTES}, and then {added_bytes} more",
)
