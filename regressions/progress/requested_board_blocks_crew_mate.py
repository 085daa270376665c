"""Expected: a tablet gets a crew mate's edits on their common board, also if it has created a board with a `request_id`
(B2, B12, R3). In the faulty build such a board is never private. The archive's list of foreign writes would cover it,
but the scattered ids of 300 imported boards exceed that list's 1 KiB. The control's tablet gives no `request_id`.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
writer, alice, bob = (fleet.add_node(name) for name in ("writer", "alice", "bob"))
boards = [
    archive.send_request("POST", "/v1/boards", {"name": f"board-{index}", "request_id": f"import-{index}"})["id"]
    for index in range(300)
]
common = boards[0]


def write_all_boards(item):
    for board in reversed(boards):
        writer.commit_operations(build_create(board, item))
    complete_meeting(writer, archive)


complete_meeting(writer, archive, join=boards)
write_all_boards("first")
for tablet in (alice, bob):
    complete_meeting(tablet, archive, join=[common], metered=True, relay=False)
write_all_boards("second")
complete_meeting(alice, archive, metered=True, relay=False)

bob.send_request("POST", "/v1/boards", {"name": "Notes"} | ({} if IS_CONTROL else {"request_id": "create-1"}))
alice.commit_operations(build_create(common, "evacuate"))
for index in range(16):
    for tablet in (alice, bob):
        tablet.send_request("PUT", "/v1/clock", {"offset_s": index * 12 * 3600})
    complete_meeting(*((alice, bob) if index % 2 else (bob, alice)))
status, shown_ids = bob.get_status(), sorted(bob.read_items(common))
check_condition(
    "evacuate" in shown_ids,
    f"after 16 complete meetings in 8 days bob shows only {shown_ids}: needs_snapshots={status['needs_snapshots']}",
)
