"""Expected: an archive names a destroyed entry that keeps it from translating, and accepts its write-off (I15).
Without the fix: it lists nothing as missing, and its boards stay provisional for good.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_random_text, build_set
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp()
archive, (tablet,) = camp.archive, camp.tablets
author, note = add_holder(camp.fleet, "author", archive, camp.spare), build_random_text(12_000, seed=1)
author.commit_operations(build_create(camp.spare, "photo", {"note": note}))
author.commit_operations(build_set(camp.spare, "photo", note=""))
complete_meeting(author, archive)
author.kill()
archive.send_request("POST", "/v1/compact")
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_log_mirror(archive)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
archive.start()
tablet.commit_operations(build_set(camp.target, "1", status="done"))
sync_through(archive, tablet, must_complete=False)
missing_ranges = archive.get_status()["missing"]
check_condition(IS_CONTROL or missing_ranges, "the archive lists no entry as missing")
for missing in missing_ranges:
    camp.fleet.run_command("write-off", missing["first"], missing["last"], "--yes", "--data-dir", archive.directory)
sync_through(archive, tablet)
assert not archive.get_status()["missing"]
check_condition(len(tablet.read_items(camp.target)) == 2, f"the tablet shows {tablet.read_items(camp.target)}")
camp.check_tablets()
