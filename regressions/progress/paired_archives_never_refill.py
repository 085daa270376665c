"""Expected: an archive that loses its disk refills from the other archive or from tablets, also through relays (G11,
G12, B2).
0.4.0: an archive with a session to another archive asks relays for nothing, even if that archive lacks the entries too.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet

fleet = Fleet()
east, west = (fleet.add_node(name, is_archive=True) for name in ("east", "west"))
gateway, tablet = fleet.add_node("gateway"), fleet.add_node("tablet")
empty_backup = east.create_backup()


def run_round_trip(*archives):
    for node, peer in [(tablet, gateway), *((gateway, archive) for archive in archives), (tablet, gateway)]:
        assert node.sync_with(peer)["complete"]


# Only the east archive is reachable, so it alone archives the transaction. Then it loses its disk.
board = tablet.create_board()
tablet.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 40}})
for day_count in (0, 1, 9):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    run_round_trip(east)
if not IS_CONTROL:
    east.options = ["--peer", f"127.0.0.1:{west.listen_port}"]
east.restore_backup(empty_backup)
time.sleep(1)

edit_id = tablet.commit_operations({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -3})
for day_count in range(9, 21):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    for _ in range(2):
        run_round_trip(east, west)
expected = tablet.read_items(board)
# A fix may wait for a timer before it asks the relays.
deadline = time.monotonic() + 130
while any(archive.read_items(board) != expected for archive in (east, west)) and time.monotonic() < deadline:
    time.sleep(5)
    run_round_trip(east, west)
results = {archive.name: (archive.read_items(board), archive.get_status()["missing_count"]) for archive in (east, west)}
edit_state = tablet.get_transaction_state(edit_id)
fleet.close()
check_condition(
    all(items == expected for items, _ in results.values()),
    f"after 12 days the archives' items and missing_count are {results}, and the tablet's later edit is {edit_state}",
)
