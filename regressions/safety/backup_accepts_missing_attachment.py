"""Expected: `backup` fails while a file is missing that the device must have, and the device does not count it as
delivered. It succeeds once the file has returned, or the operator has given it up.

0.7.0: a missing file leaves no trace, so the backup is "verified" and `sync` reports nothing. The control removes no
file.
"""

import itertools
from pathlib import Path

from support.attachments import add_attachment, list_requests
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet, backup_numbers = Fleet(), itertools.count()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")


def check_backup(node, is_success_expected):
    result = run_cli(node, "backup", f"{fleet.directory}/backup-{next(backup_numbers)}")
    is_success = result.returncode == 0
    check_condition(is_success == (is_success_expected or IS_CONTROL), f"{node.name}: {result.stdout}{result.stderr}")


def remove_files(node):
    node.kill()
    for path in Path(node.directory, "attachments").iterdir():
        if not IS_CONTROL:
            path.unlink()
    check_backup(node, False)
    node.start()
    check_backup(node, False)


add_attachment(tablet, b"photo")
complete_meeting(tablet, archive)
remove_files(archive)
complete_meeting(tablet, archive)
check_backup(archive, True)

add_attachment(tablet, b"unsent photo")
remove_files(tablet)
if not IS_CONTROL:
    missing_count = tablet.sync_with(archive)["missing_attachment_count"]
    check_condition(missing_count == 1, f"the report counts {missing_count} missing attachments")
    (request,) = list_requests(tablet)
    run_cli(tablet, "attachment", "cancel", request["id"]).check_returncode()
check_backup(tablet, True)
