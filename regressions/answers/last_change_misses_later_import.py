"""Expected: `last_change` is right or null, never an older transaction (A13). Without the fix: a later import has added
a field from a board that the tablet does not store, and it names the earlier move. The creator's clock is fast, so
the import does not count as one of an existing item.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
intake, north = archive.create_board("Intake"), archive.create_board("North")
importer, crew = add_holder(fleet, "importer", archive, intake), add_holder(fleet, "crew", archive, north)
archive.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 7200})
archive.commit_operations(build_create(intake, "t1", {"status": "open"}))
set_clocks(fleet, 0)
if IS_CONTROL:
    complete_meeting(importer, archive)
archive.commit_operations(build_move(intake, "t1", north))
complete_meeting(crew, archive)
set_clocks(fleet, 3600)
if IS_CONTROL:
    importer.commit_operations(build_set(intake, "t1", note="late"))
else:
    assert run_cli(importer, "import", "-", stdin="board,item,note\nIntake,t1,late\n").returncode == 0
sync_through(archive, importer, crew)

changes = send_query(archive, f"/v1/boards/{intake}/item/history", id="t1")["changes"]
[expected] = (change for change in changes if change["device_name"] == "importer")
holder = next(
    node for node in (crew, importer) if any(board["items"] for board in node.read_snapshot()["boards"].values())
)
item = send_query(holder, f"/v1/boards/{north if holder is crew else intake}/item", id="t1")
assert item["fields"]["note"] == "late", item
check_condition(
    item["last_change"] is None or item["last_change"]["transaction"] == expected["transaction"],
    f"last_change is {item['last_change']}, expected null or {expected['transaction']}",
)
