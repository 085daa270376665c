"""Expected: every written-off transaction of which a whole copy turns up reaches every device (O10, B1, B5).
0.4.0: a reissue's id is a 32-bit hash. Of two transactions with equal hashes one is lost, while its author shows it as
archived.
"""

from support.api import commit_each, read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

MASK, TRANSACTION_COUNT = 2**64 - 1, 8000


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def compute_hash(data):
    """Returns the low 32 bits of the XXH3 of `data`, which has 9 to 16 bytes."""
    low = int.from_bytes(data[:8], "little") ^ 0x1F67B3B7A4A44072 ^ 0x78E5C0CC4EE679CB
    high = int.from_bytes(data[-8:], "little") ^ 0x2172FFCC7DD05A82 ^ 0x8E2443F7744608B8
    swapped = int.from_bytes(low.to_bytes(8, "little"), "big")
    value = (len(data) + swapped + high + (low * high & MASK ^ low * high >> 64)) & MASK
    value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK
    return (value ^ value >> 32) & 0xFFFFFFFF


def has_collision(writer):
    prefix = encode_varint(int(writer, 16))
    return len({compute_hash(prefix + suffix) for suffix in sequences}) < TRANSACTION_COUNT


sequences = [encode_varint(index + 2) for index in range(TRANSACTION_COUNT)]
fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board, count=TRANSACTION_COUNT))
author.kill()
author.start()
# 1 run in 130 has a collision among 8,000 transactions, and 2 in 3 have one among 100,000.
while has_collision(writer := author.commit_operations(build_draw(board, 0)).split("-")[0]) == IS_CONTROL:
    author.kill()
    author.start()
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
backup = archive.create_backup()
commit_each(author, [build_draw(board, 1)] * TRANSACTION_COUNT)
author.sync_with(archive)
tablet.sync_with(archive, relay=False)
archive.restore_backup(backup)
tablet.sync_with(archive, relay=False)
fleet.run_command(
    "write-off", f"{writer}-2", f"{writer}-{TRANSACTION_COUNT + 1}", "--yes", "--data-dir", archive.directory
)
sync_through(archive, author, tablet)
counts = {node.name: read_count(node, board) for node in fleet.nodes}
check_condition(set(counts.values()) == {0}, f"expected the count 0 everywhere, got {counts}")
