"""Expected: `history device --since 1h` lists a transaction that was just committed (C4).
The node runs with `--clock-offset-s`, as on a device whose system clock is 2 hours fast.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply

with contextlib.closing(Fleet()) as fleet:
    archive = fleet.add_node("archive", f"--clock-offset-s={0 if IS_CONTROL else -7200}", is_archive=True)
    transaction_id = archive.commit_operations(build_supply(archive.create_board()))
    result = run_cli(archive, "history", "device", "archive", "--since", "1h")
    assert result.returncode == 0, result
    check_condition(transaction_id in result.stdout, f"the output is {result.stdout!r}, expected {transaction_id}")
