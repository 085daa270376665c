"""Expected: `status` names the transactions to write off (docs/reference/cli.md), so that a tablet which refuses
writes gets out of that state (B6). Without the fix: in a fleet without an archive, neither the status nor the error
names the lost causal past, and the transaction that the error names cannot be written off. The tablet refuses all
writes for good."""

import shutil
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet, mate = fleet.add_node("tablet"), fleet.add_node("mate")
created_board, joined_board = tablet.create_board("created"), mate.create_board("joined")
mate.commit_operations(build_supply(joined_board))
complete_join(tablet, mate, joined_board)
tablet.commit_operations(build_draw(joined_board, 1))
for node in (mate, tablet):
    node.kill()
shutil.rmtree(tablet.directory + "/store")
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink(missing_ok=True)
status = tablet.start().get_status()
named_ids = [entry["first"] for entry in status["missing"]] + [entry["missing"] for entry in status["blocked"]]
transaction_id = tablet.attempt_commit(build_supply(created_board))
fleet.close()
check_condition(transaction_id or named_ids, "the write is refused, and the status names nothing as missing")
