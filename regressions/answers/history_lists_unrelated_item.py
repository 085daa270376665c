"""Expected: an item's history has no change of an unrelated item with the same id on another board (O17).
0.4.0: history tells items apart by 16 bits of their birth's hash, so it merges the tasks of 1 pair of boards in 65,536.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_delete, build_move

MASK = 2**64 - 1


def compute_birth_hash(board):
    """Returns the low 16 bits of the XXH3 of the birth of a first task with its id on `board`."""
    data = b"\x01" + int(board, 16).to_bytes(8, "little")
    low = int.from_bytes(data[:8], "little") ^ 0x1F67B3B7A4A44072 ^ 0x78E5C0CC4EE679CB
    high = int.from_bytes(data[1:], "little") ^ 0x2172FFCC7DD05A82 ^ 0x8E2443F7744608B8
    swapped = int.from_bytes(low.to_bytes(8, "little"), "big")
    value = (len(data) + swapped + high + (low * high & MASK ^ low * high >> 64)) & MASK
    value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK
    return (value ^ value >> 32) & 0xFFFF


fleet = Fleet()
archive, boards_by_hash = fleet.add_node("archive", is_archive=True), {}
while compute_birth_hash(destination := archive.create_board()) not in boards_by_hash:
    boards_by_hash[compute_birth_hash(destination)] = destination
source = boards_by_hash.pop(compute_birth_hash(destination))
if IS_CONTROL:
    source = boards_by_hash.popitem()[1]
archive.commit_operations(build_create(destination, "1", {"title": "Unrelated"}))
archive.commit_operations(build_delete(destination, "1"))
expected_ids = [
    archive.commit_operations(build_create(source, "1", {"title": "Clear road"})),
    archive.commit_operations(build_move(source, "1", destination)),
]
changes = send_query(archive, f"/v1/boards/{source}/item/history", id="1")["changes"]
check_condition(
    [change["transaction"] for change in changes] == expected_ids,
    f"expected a create and a move, got {[(op['op'], op.get('fields')) for change in changes for op in change['ops']]}",
)
