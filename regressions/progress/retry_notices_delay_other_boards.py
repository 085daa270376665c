"""Expected: the repeated requests of one crew do not delay the edits of another (B9, B12).
A restored device repeats 100 requests on a board that the tablet does not store. In the faulty build their notices
precede all transactions, and fill several windows of 30 kB. In the control the restored device repeats no request.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_in_window
from support.operations import build_create, build_draw, build_random_text, build_supply

REQUEST_COUNT, ROW_COUNT, WINDOW_BYTES, WINDOW_COUNT = 100, 60, 30_000, 2

fleet = Fleet()
archive, office, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("office"), fleet.add_node("tablet")
office_board, crew_board = archive.create_board("office"), archive.create_board("crew")
archive.commit_operations(build_supply(crew_board, count=40))
complete_join(office, archive, office_board)
complete_join(tablet, archive, crew_board)


def commit_requests(request_count):
    for index in range(request_count):
        items = (build_random_text(36, index * ROW_COUNT + row) for row in range(ROW_COUNT))
        office.commit_operations(*(build_create(office_board, item) for item in items), request_id=f"request-{index}")
    complete_meeting(office, archive)


backup = office.create_backup()
commit_requests(REQUEST_COUNT)
office.restore_backup(backup)
commit_requests(0 if IS_CONTROL else REQUEST_COUNT)

archive.commit_operations(build_draw(crew_board, 1))
any(sync_in_window(tablet, archive, WINDOW_BYTES)["complete"] for _ in range(WINDOW_COUNT))
count = read_count(tablet, crew_board)
check_condition(count == 39, f"the count is {count} after {WINDOW_COUNT} windows of {WINDOW_BYTES} B, expected 39")
