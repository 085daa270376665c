"""A tablet whose later data directory returns, after an earlier one has repeated its request."""

from collections.abc import Callable

from support.case import check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_draw, build_set, build_supply
from support.restored_tablet import RestoredTablet, read_status_and_count


def check_returned_directory(
    replace_directory: Callable[[str, str], None],
    return_directory: Callable[[str], None],
    is_restored_first: bool = False,
) -> None:
    """Checks that the first commit counts, so that the status is `done`.

    Both functions get the data directory, and the first also a backup. With `is_restored_first`, that directory has
    itself come from a restore.
    """
    scenario = RestoredTablet()
    tablet, board = scenario.tablet, scenario.boards[0]
    if is_restored_first:
        tablet.restore_backup(tablet.create_backup())
    tablet.commit_operations(build_supply(board))
    complete_meeting(tablet, scenario.archive)
    request = [build_draw(board, 3), build_set(board, "task", status="started")]
    backup = tablet.create_backup()
    tablet.commit_operations(*request, request_id="request")
    complete_meeting(tablet, scenario.mate)
    scenario.mate.commit_operations(build_set(board, "task", status="done"))
    tablet.kill()
    replace_directory(tablet.directory, backup)
    tablet.start()
    set_persistent_clocks(scenario.fleet, 600)
    tablet.commit_operations(*request, request_id="request")
    complete_meeting(tablet, scenario.archive, relay=False)
    tablet.kill()
    return_directory(tablet.directory)
    tablet.start()
    status, count = read_status_and_count(scenario)
    check_condition((status, count) == ("done", 37), f"the status is {status!r} and the count {count}")
