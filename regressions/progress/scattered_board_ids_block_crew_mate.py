"""Expected: a tablet gets a crew mate's edits on their common board, also if it has a board of its own that an archive
knows (B2, B12, R3). In the faulty build the scattered ids of 400 boards with a `request_id`, from 8 creators,
exceed the 1 KiB of the list of foreign writes, so nobody sends it. The control's boards have no `request_id`.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create

UPLINK = {"metered": True, "relay": False}

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
writer, alice, bob = (fleet.add_node(name) for name in ("writer", "alice", "bob"))
bodies = [{"name": f"board-{index}"} | ({} if IS_CONTROL else {"request_id": f"form-{index}"}) for index in range(400)]
creators = [fleet.add_node(f"creator-{index}") for index in range(8)]
boards = [creators[index % 8].send_request("POST", "/v1/boards", body)["id"] for index, body in enumerate(bodies)]
for creator in creators:
    complete_meeting(creator, archive)
common = boards[0]


def write_all_boards(item):
    for start in range(0, len(boards), 100):
        writer.commit_operations(*(build_create(board, item) for board in boards[start : start + 100]))
    complete_meeting(writer, archive)


complete_meeting(writer, archive, join=boards)
write_all_boards("first")
for tablet in (alice, bob):
    complete_meeting(tablet, archive, join=[common], **UPLINK)
bob.commit_operations(build_create(bob.create_board("Notes"), "note"))
complete_meeting(bob, archive, **UPLINK)
write_all_boards("second")
complete_meeting(alice, archive, **UPLINK)

alice.commit_operations(build_create(common, "evacuate"))
for index in range(16):
    for tablet in (alice, bob):
        tablet.send_request("PUT", "/v1/clock", {"offset_s": index * 12 * 3600})
    complete_meeting(*((alice, bob) if index % 2 else (bob, alice)))
status, shown_ids = bob.get_status(), sorted(bob.read_items(common))
check_condition(
    "evacuate" in shown_ids,
    f"after 16 complete meetings in 8 days bob shows only {shown_ids}: held_back_count={status['held_back_count']}",
)
