"""Expected: an archive restores the expired value of a task of 0.3.0, although a damaged entry postpones translation.
Without the fix: it lists the task as pending until that entry returns. The control's log is intact.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move, build_random_text, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, target, spare = (archive.create_board() for _ in range(3))
archive.commit_operations(build_create(source, "1", {"title": "old"}), build_create(spare, "photo"))
author = add_holder(fleet, "author", archive, spare)
author.commit_operations(build_set(spare, "photo", note=""))
complete_meeting(author, archive)
mover = add_holder(fleet, "mover", archive, source, target, options=["--relay-budget", "0"])
archive.commit_operations(build_set(source, "1", title="new"))
archive.commit_operations(build_delete(source, "1"))
mover.send_request("PUT", "/v1/clock", {"offset_s": 600})
mover.commit_operations(build_move(source, "1", target))
upgrade_nodes(*fleet.nodes)
note = build_random_text(12_000, seed=1)
for value in (note, ""):
    author.commit_operations(build_set(spare, "photo", note=value))
complete_meeting(author, archive)
author.kill()
archive.send_request("PUT", "/v1/clock", {"offset_s": 30 * 86_400})
archive.send_request("POST", "/v1/compact")
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_log_mirror(archive)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
archive.start()
sync_through(archive, mover, must_complete=False)
assert IS_CONTROL or archive.get_status()["missing"], "the archive has translated its log"
content = archive.read_snapshot()["boards"][target]
title = content["items"].get("1", {}).get("fields", {}).get("title")
check_condition(title == "new", f"the archive shows {content}, expected the title 'new'")
