"""Expected: `watch` names the board that a change touches (C4, I28).
0.4.0: it keeps the names from its start. After two boards are renamed, it reports an edit under the name of the other.
"""

import subprocess

from support.api import update_board
from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("tablet")
first, second = node.create_board("Today"), node.create_board("Tomorrow")


def rename_boards():
    update_board(node, first, name="Yesterday")
    update_board(node, second, name="Today")


if IS_CONTROL:
    rename_boards()
command = [BINARY, "watch", "--after", node.read_snapshot()["cursor"], "--data-dir", node.directory]
process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
node.commit_operations(build_create(first, "t1"))
process.stdout.readline()
if not IS_CONTROL:
    rename_boards()
transaction_id = node.commit_operations(build_create(first, "t2"))
line = next(line for line in process.stdout if transaction_id in line)
process.kill()
check_condition("Yesterday" in line, f"an edit of the board Yesterday is printed as {line.strip()!r}")
