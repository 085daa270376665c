"""Expected: an import leaves open a board that existed before it and that crews work on, so their tablets keep it and
can write (C15, C16, B6). Before the fix: "Cache" was once created by the import of a sheet. Importing another fleet's
export, which has a closed board of that name, closes the live board without a word, also in `--dry-run`. Every tablet
then leaves it.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_add, build_supply

earlier_fleet = Fleet()
earlier_archive = earlier_fleet.add_node("archive", is_archive=True)
earlier_board = earlier_archive.create_board("Cache")
earlier_archive.commit_operations(build_supply(earlier_board))
if not IS_CONTROL:
    update_board(earlier_archive, earlier_board, closed=True)
exported_text = run_cli(earlier_archive, "export").stdout
earlier_fleet.close()

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
assert run_cli(archive, "import", "-", stdin="board,item,count\nCache,pump,30\n").returncode == 0
complete_meeting(tablet, archive, join=["Cache"])
(board,) = tablet.read_snapshot()["boards"]
tablet.commit_operations(build_add(board, "pump", -1))
sync_through(archive, tablet)

result = run_cli(archive, "import", "-", stdin=exported_text)
sync_through(archive, tablet)
info, transaction_id = get_board_info(tablet, board), tablet.attempt_commit(build_add(board, "pump", -1))
fleet.close()
check_condition(
    transaction_id is not None,
    f"the tablet's draw is refused, and its board is {info}; the import printed {result.stdout + result.stderr!r}",
)
