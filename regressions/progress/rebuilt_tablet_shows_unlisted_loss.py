"""Expected: an archive lists each transaction that another device knows of and that it lacks, and a write-off ends the
wait for it (O8, O9, B2, B11). Without the fix: a tablet that was rebuilt from its board mirror shows a destroyed
tablet's draw, and no longer has the entry. It can join no further board, and its count differs for good. The archive
lists nothing, and refuses the write-off.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.damage import get_database_path, remove_mirrored_entries
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, other_board = dispatcher.create_board("board"), dispatcher.create_board("other")
dispatcher.commit_operations(build_supply(board), build_supply(other_board))
complete_meeting(dispatcher, archive)
author, tablet = (add_holder(fleet, name, archive, board) for name in ("author", "tablet"))
lost_id = author.commit_operations(build_draw(board, 1))
complete_meeting(tablet, author)
author.kill()
fleet.run_command("revoke", "author", "--yes", "--data-dir", archive.directory)

tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_mirrored_entries(tablet)
    get_database_path(tablet).unlink()
tablet.start().change_replica_set(join=[other_board])
for day_count in (0, 3, 6, 9):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    dispatcher.commit_operations(build_draw(board, 5))
    for node in (dispatcher, tablet, tablet):
        node.sync_with(archive)
    fleet.request_write_off(lost_id, archive)

shown, expected = ([find_count(node, each, "hose") for each in (board, other_board)] for node in (tablet, archive))
check_condition(
    shown == expected,
    f"after 9 days the tablet reads {shown} and the archive {expected}; "
    f"it lists {archive.get_status()['missing']} as missing",
)
