"""Expected: each item of a board has its own id, so an acknowledged edit of a task with a suffix is shown, and reads
agree with each other (I16, B1, A8). Refusing the import, or storing its row under another id, also passes.
0.4.0: an import creates an item whose own id is `1~xxxxxxxx`. When the real task with that suffix arrives, two items
have one id. `POST /v1/read` repeats the JSON key, and the real task's edit is in no response.
"""

import time

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
north, south = archive.create_board("North"), archive.create_board("South")
crew, other = add_holder(fleet, "crew", archive, north, south), add_holder(fleet, "other", archive, north)
archive.commit_operations(build_create(north, "1", {"title": "Clear road"}))
sync_through(archive, other)
time.sleep(1.1)
crew.commit_operations(build_create(south, "1", {"title": "Lay hose"}))
crew.commit_operations(build_move(south, "1", north))
sync_through(archive, crew)
(suffixed_id,) = (item for item in archive.read_items(north) if "~" in item)

if not IS_CONTROL:
    # `other` is offline, and gets the board as a file.
    print(run_cli(other, "import", "-", stdin=run_cli(archive, "export", "North").stdout))
crew.commit_operations(build_set(north, suffixed_id, note="Bridge is out"))
sync_through(archive, crew, other)

page = send_query(crew, f"/v1/boards/{north}/items")["items"]
ids = [item["id"] for item in page]
notes = [[item["fields"].get("note") for item in items] for items in (page, crew.read_items(north).values())]
check_condition(
    len(set(ids)) == len(ids) and all("Bridge is out" in values for values in notes),
    f"the page has the ids {ids} with the notes {notes[0]}; the snapshot has the notes {notes[1]}",
)
