"""Expected: an import on an archive that misses transactions overwrites no later edit of an existing item (C16).
0.4.0 and an earlier fix: if a tablet created the item, a restored archive creates it again, which overwrites the edit.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_set

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, text = author.create_board("North"), "board,item,status\nNorth,t1,open\n"
author.sync_with(archive)
backup = archive.create_backup()
assert run_cli(author, "import", "-", stdin=text).returncode == 0
author.commit_operations(build_set(board, "t1", status="done"))
author.sync_with(archive)
witness = add_holder(fleet, "witness", archive, board)
witness.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
witness.sync_with(archive, metered=True)
assert archive.get_status()["missing_count"] > 0

archive.send_request("PUT", "/v1/clock", {"offset_s": 60})
if IS_CONTROL:
    sync_through(archive, author)
run_cli(archive, "import", "-", stdin=text)
sync_through(archive, author)
status = author.read_items(board)["t1"]["fields"]["status"]
check_condition(status == "done", f"the import has changed the status to {status!r}")
