"""Expected: a command with `--data-dir` writes to that directory's node or fails, since a flag takes precedence over
the environment (C3, C4).
0.4.0: with RIDGESYNC_API and RIDGESYNC_TOKEN set, the flag is ignored, and the draw is committed on the other node,
here one of another fleet.
"""

import os

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply

nodes = production, training = Fleet().add_node("production"), Fleet().add_node("training")
boards = [node.create_board("Camp") for node in nodes]
for node, board in zip(nodes, boards, strict=True):
    node.commit_operations(build_supply(board))
if not IS_CONTROL:
    os.environ.update(RIDGESYNC_API=f"127.0.0.1:{production.api_port}", RIDGESYNC_TOKEN=production.token)
result = run_cli(training, "item", "add", "hose", "-3")
counts = [read_count(node, board) for node, board in zip(nodes, boards, strict=True)]
check_condition(
    counts == [40, 37 if result.returncode == 0 else 40],
    f"a draw with --data-dir training exited with {result.returncode}; production and training have {counts}",
)
