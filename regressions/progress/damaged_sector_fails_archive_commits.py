"""Expected: one damaged sector in an archive's old log entries fails no local write (B6, S9). Without the fix: a
commit's copy to the log mirror finds one damaged run in each attempt, and gives up after four. The control omits the
damage.
"""

import re
import signal
import time

from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply

SECTOR_LENGTH = 512

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
# Each start gives a new writer. The long notes make the archive move all entries to blocks.
for index in range(140):
    tablet.kill(signal.SIGTERM)
    note = f"entry-{index:03}" if index < 90 else build_random_text(7_000, index)
    tablet.start().commit_operations(build_set(board, "hose", note=note))
complete_meeting(tablet, archive)
archive.send_request("POST", "/v1/compact")
time.sleep(1)
archive.kill(signal.SIGTERM)

path = get_database_path(archive)
content = bytearray(path.read_bytes())
# The sector must not be the first or the last of its page, which have SQLite's own structure.
offsets = [match.start() // SECTOR_LENGTH * SECTOR_LENGTH for match in re.finditer(rb"entry-0[2-7]\d", content)]
offset = max((offset for offset in offsets if 0 < offset // SECTOR_LENGTH % 8 < 7), key=offsets.count)
assert offsets.count(offset) > 4, "the sector has too few runs"
if not IS_CONTROL:
    content[offset : offset + SECTOR_LENGTH] = bytes(SECTOR_LENGTH)
    path.write_bytes(content)
archive.start()

outcomes = []
for _ in range(6):
    try:
        outcomes.append(archive.commit_operations(build_draw(board, 1)) and "saved")
    except ApiError as error:
        outcomes.append(str(error))
fleet.close()
check_condition(set(outcomes) == {"saved"}, f"the outcomes of six commits are {outcomes}")
