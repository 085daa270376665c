"""Expected: damage to any one file but `identity.pem` leaves local reads and writes available (B6, S11, L23).
0.5.0: one flipped byte in `api-token` prevents every start, although a new token would do.
"""

import contextlib
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import flip_byte
from support.fleet import Fleet

fleet = Fleet()
tablet = fleet.add_node("tablet")
tablet.create_board("tasks")
tablet.kill()
if not IS_CONTROL:
    flip_byte(Path(tablet.directory, "api-token"), 10)
with contextlib.suppress(ValueError):
    tablet.start()
check_condition(
    run_cli(tablet, "board", "show", "tasks").returncode == 0,
    f"the board cannot be read; the node's log ends with {Path(tablet.directory + '.log').read_text()[-60:]!r}",
)
