"""Expected: one complete meeting with the archive brings a tablet's boards up to date, also if it needs snapshots and
joins a board in that meeting (R3, G13).
0.4.0: if the joined board becomes active first, the meeting ends as complete, and the other boards stay as they were.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy

fleet = Fleet()
archive, writer = fleet.add_node("archive", is_archive=True), fleet.add_node("writer")
tablets = [fleet.add_node(f"tablet-{index}") for index in range(6)]
busy, quiet = writer.create_board(), writer.create_board()
writer.commit_operations(*({"op": "create", "board": board, "item": "old", "fields": {}} for board in (busy, quiet)))
writer.sync_with(archive)
for tablet in tablets:
    tablet.sync_with(archive, join=[busy])
writer.commit_operations({"op": "create", "board": busy, "item": "new", "fields": {}})
writer.sync_with(archive)
# This has the effect of the end of the retention period.
archive.send_request("POST", "/v1/compact")

stale_names = []
for tablet, round_trip_s in zip(tablets, [0, 0, 0.05, 0.05, 0.6, 0.6], strict=False):
    tablet.change_replica_set(join=[] if IS_CONTROL else [quiet])
    assert tablet.sync_with(Proxy(archive, round_trip_s), metered=True)["complete"]
    if "new" not in tablet.read_items(busy):
        stale_names.append(tablet.name)
check_condition(not stale_names, f"after a complete meeting with the archive, {stale_names} lack its transaction")
