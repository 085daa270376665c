"""Expected: a damaged log entry is dropped and fetched again, and a meeting still returns its report (S9, A18).
0.4.0: while a held-back entry is damaged, `POST /v1/sync` answers `storage_failed` although the meeting took place.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import ApiError, Fleet
from support.meetings import add_holder
from support.operations import build_create, build_random_text

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
first, second = (archive.create_board(name) for name in "XY")
author, tablet = add_holder(fleet, "author", archive, second), add_holder(fleet, "tablet", archive, first, second)
writer = add_holder(fleet, "writer", archive, first, second)
writer.commit_operations(build_create(first, "cause", {}), build_create(second, "cause", {}))
writer.sync_with(archive)
author.sync_with(archive, relay=False)
# The entries exceed the page cache, and each read of the log ends at the first damaged one.
notes = [build_random_text(12_000, seed=index) for index in range(300)]
for index, note in enumerate(notes):
    author.commit_operations(build_create(second, f"photo-{index}", {"note": note}))
tablet.sync_with(author)
assert tablet.get_status()["held_back_count"], "the tablet must hold the entries back"
tablet.kill(signal.SIGTERM)
tablet.start().sync_with(author)
path = get_database_path(tablet)
if not IS_CONTROL:
    content = path.read_bytes()
    for note in notes:
        flip_byte(path, max(content.find(note[start : start + 32].encode()) for start in (6000, 6100)))
try:
    tablet.sync_with(author, relay=False)
except ApiError as error:
    check_condition(False, f"the meeting fails with {error}")
for peer in (archive, author):
    tablet.sync_with(peer)
check_condition(tablet.read_items(second) == author.read_items(second), "the damaged entries are not fetched again")
