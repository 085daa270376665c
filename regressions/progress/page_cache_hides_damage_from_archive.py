"""Expected: once a backup has found damage, the running archive repairs it and the next backup succeeds (deployment.md,
S11). Without the fix: it verifies its store through the writer's page cache, which has the intact page. So it finds
nothing, and every backup fails. The control damages nothing.
"""

import re
import time

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import flip_byte, get_database_path
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
for index in range(200):
    archive.commit_operations(build_draw(board, 0), request_id=f"marker-{index:03}")
# These commits cause checkpoints, and change no page with request ids.
for _ in range(2_000):
    archive.commit_operations(build_draw(board, 0))
time.sleep(1)

path = get_database_path(archive)
# The file can also have outdated copies of the row in unused space.
offsets = [match.start() for match in re.finditer(b"marker-100", path.read_bytes())]
assert offsets, "the database lacks the request id"
for offset in [] if IS_CONTROL else offsets:
    flip_byte(path, offset)
results = []
for index in range(4):
    results.append(run_cli(archive, "backup", f"{fleet.directory}/backup-{index}"))
    archive.send_request("POST", "/v1/compact")
    time.sleep(2)
damage_count = archive.get_status()["totals"]["damage_count"]
fleet.close()
assert IS_CONTROL or results[0].returncode != 0, "the first backup has found no damage"
check_condition(
    results[-1].returncode == 0, f"damage_count is {damage_count}, and the fourth backup fails: {results[-1].stderr}"
)
