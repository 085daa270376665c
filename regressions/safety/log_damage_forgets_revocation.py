"""Expected: an acknowledged revocation survives damage to the write-ahead log (O5, S10).
0.4.0: the archive continues from the last intact commit without a rebuild, and the revoked tablet syncs again.
Salvaging notices from the database cannot fix this; they need a second copy.
"""

from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_supply

HEADER_LENGTH, FRAME_LENGTH = 32, 24 + 4096

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
tablet.sync_with(archive, join=[board])
path = Path(archive.directory, "store", "store.db-wal")
content, offset = path.read_bytes(), HEADER_LENGTH
while content[offset + 8 : offset + 16] == content[16:24]:
    offset += FRAME_LENGTH
fleet.run_command("revoke", "tablet", "--yes", "--data-dir", archive.directory)
archive.kill()
if not IS_CONTROL:
    content = bytearray(path.read_bytes())
    content[offset + 100] ^= 0xFF
    path.write_bytes(content)
archive.start().commit_operations(build_supply(board))
try:
    tablet.sync_with(archive)
except ApiError as error:
    print("refused:", error)
check_condition(
    find_active_count(tablet, board) is None, "the revoked tablet has read an item from after its revocation"
)
