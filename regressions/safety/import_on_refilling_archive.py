"""Expected: an import never changes an existing item, and an export that lacks items says so (C16, C13).
0.4.0: a restored archive shows the board without the item. Its export is silently empty, and an import
creates the item again, which overwrites a later edit on every device.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_set

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, text = author.create_board("North"), "board,item,status\nNorth,t1,open\n"
author.sync_with(archive)
backup = archive.create_backup()
assert run_cli(archive, "import", "-", stdin=text).returncode == 0
author.sync_with(archive)
author.commit_operations(build_set(board, "t1", status="done"))
author.sync_with(archive)
witness = add_holder(fleet, "witness", archive, board)
witness.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
witness.sync_with(archive, metered=True)
assert archive.get_status()["missing_count"] > 0

export = run_cli(archive, "export")
run_cli(archive, "import", "-", stdin=text)
sync_through(archive, author)
status = author.read_items(board)["t1"]["fields"]["status"]
check_condition(status == "done", f"the import has changed the status to {status!r}")
check_condition("t1" in export.stdout or export.stderr, "the export lacks the task, without a warning")
