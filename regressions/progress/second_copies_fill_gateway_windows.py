"""Expected: on an uplink a gateway downloads no archived history of boards that no tablet near it needs, least of all
beyond `--uplink-quota` (R13, R15, B9). Without the fix: although a second archive stores the first one's large
transactions, the gateway downloads them as further copies, which fills each of its satellite windows.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_large_task, build_supply

WINDOW_BYTES, WINDOW_COUNT, WINDOW_INTERVAL_S, QUOTA_BYTES = 400_000, 8, 3_700, 100_000

fleet = Fleet()
archive, second_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "second-archive"))
gateway, tablet = fleet.add_node("gateway", "--uplink-quota", str(QUOTA_BYTES)), fleet.add_node("tablet")
tablet.commit_operations(build_supply(tablet.create_board("crew")))
maps = archive.create_board("maps")
for index in range(0 if IS_CONTROL else 4):
    archive.commit_operations(*(build_large_task(maps, f"map-{index}-{part}", 240_000) for part in range(4)))
complete_meeting(second_archive, archive)
complete_meeting(tablet, archive, relay=False)
byte_counts = []
for index in range(WINDOW_COUNT):
    set_persistent_clocks(fleet, DAY_S + index * WINDOW_INTERVAL_S)
    tablet.sync_with(gateway)
    byte_counts.append(sync_in_window(gateway, archive, WINDOW_BYTES)["bytes_received"])
fleet.close()
check_condition(
    sum(byte_counts) < 2 * QUOTA_BYTES + WINDOW_BYTES,
    f"with a daily quota of {QUOTA_BYTES} bytes, the gateway received {byte_counts} bytes in {WINDOW_COUNT} windows",
)
