"""Expected: `compact` expires the values of every item that was deleted more than the retention period ago, so a
newcomer does not download them (I21). An earlier fix: the values of deleted supplies stay in the board for good.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_delete, build_random_text

ITEM_IDS = [f"item-{index}" for index in range(50)]
MAX_JOIN_BYTES = 50_000


def create_items(board, counters=None):
    archive.commit_operations(
        *[build_create(board, item, {"note": build_random_text(10_000, item)}, counters) for item in ITEM_IDS]
    )


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("tasks", "supplies")}
create_items(boards["tasks"])
create_items(boards["supplies"], None if IS_CONTROL else {"count": 5})
for board in boards.values():
    archive.commit_operations(*[build_delete(board, item) for item in ITEM_IDS])
custodian, newcomers = fleet.add_node("custodian"), {name: fleet.add_node(name) for name in boards}
for day_count in (0, 8, 16):
    set_persistent_clocks(fleet, day_count * DAY_S)
    archive.send_request("POST", "/v1/compact")
    complete_meeting(custodian, archive)
join_bytes = {}
for name, newcomer in newcomers.items():
    newcomer.change_replica_set(join=[boards[name]])
    join_bytes[name] = complete_meeting(newcomer, archive, metered=True, relay=False)["bytes_received"]
    assert newcomer.read_items(boards[name]) == {}
check_condition(
    max(join_bytes.values()) <= MAX_JOIN_BYTES,
    f"joining an empty board took {join_bytes} B, expected at most {MAX_JOIN_BYTES}",
)
