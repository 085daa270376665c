"""Expected: the command line exports from a node of 0.4.0 and imports that release's exports (C12).
Before the fix: each of these failed.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create
from support.upgrades import use_binary_under_test, use_release_0_4

use_release_0_4()
source = Fleet().add_node("source")
board = source.create_board("Board")
source.commit_operations(build_create(board, "Item", {"title": "'Item"}))
exported_text = run_cli(source, "export").stdout
use_binary_under_test()
result = run_cli(source, "export")
check_condition(result.stdout == exported_text, f"the export from the older node gave {result}")

target = Fleet().add_node("target")
result = run_cli(target, "import", "-", stdin=exported_text)
contents = target.read_snapshot()["boards"]
items = [content["items"] for content in contents.values()]
check_condition(items == [source.read_items(board)], f"the import gave {items}: {result.stderr!r}")
