"""Expected: a device keeps its edits from 0.4.0 against an import that has not seen them, and can edit and move the
imported items. Their changes have the true time (C16, G9).
0.4.0: the import overwrites the edit.
"""

import time

from support.case import check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

ROW_COUNT = 3000
use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = north, south = archive.create_board("North"), archive.create_board("South")
author = add_holder(fleet, "author", archive, *boards)
importer = add_holder(fleet, "importer", archive, *boards)
author.commit_operations(build_create(north, "t0", {"status": "done"}))
upgrade_nodes(*fleet.nodes)
set_clocks(fleet, 60)
rows = "".join(f"North,t{index},open\n" for index in range(ROW_COUNT))
assert run_cli(importer, "import", "-", stdin="board,item,status\n" + rows).returncode == 0
sync_through(archive, importer, author)
author.commit_operations(build_set(north, "t1", status="assigned"), build_move(north, "t2", south))
sync_through(archive, author, importer)

expected = [{f"t{index}": "open" for index in range(3, ROW_COUNT)} | {"t0": "done", "t1": "assigned"}, {"t2": "open"}]
for node in (archive, author, importer, add_holder(fleet, "joiner", author, *boards)):
    actual = [{key: item["fields"]["status"] for key, item in node.read_items(board).items()} for board in boards]
    check_condition(actual == expected, f"the statuses differ in {actual[0].items() ^ expected[0].items()}")
change = importer.send_request("GET", f"/v1/boards/{north}/item?id=t3")["last_change"]
check_condition(abs(change["changed_at_s"] - time.time()) < 3600, f"the last change is {change}")
