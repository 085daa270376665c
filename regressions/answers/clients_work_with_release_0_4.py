"""Expected: the command line exports from a node of 0.4.0 and imports that release's exports (C12).
Before the fix: each of these failed. A write with an unknown query key, which 0.4.0 ignored, is refused without effect.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import ApiError, Fleet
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

body = {"ops": [build_create(next(iter(contents)), "t1")]}
try:
    target.send_request("POST", "/v1/transactions?x=1", body)
    check_condition(False, "a write with the query key x is accepted")
except ApiError as error:
    check_condition(error.code == "invalid_request", f"a write with the query key x failed with {error}")
check_condition(target.read_snapshot()["boards"] == contents, "the refused write has changed a board")
target.send_request("POST", "/v1/transactions", body)
