"""Expected: an export of a restricted board can be imported with `--access-group` (C12, C14, C41, RB2, RB6).
A faulty build measures items in plain text, for the export's mark `:oversized` and for the import's check. The node
measures the sealed values, so each import stops after it has created the board.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_set

TEXT = "a" * (90_000 if IS_CONTROL else 120_000)

fleet = Fleet()
archive, medic, target = (
    fleet.add_node("archive", is_archive=True),
    fleet.add_node("medic"),
    fleet.add_node("target"),
)
for node in archive, target:
    fleet.run_command("grant", "archive", "medic", "target", "medical", "--data-dir", node.directory)
board = archive.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
archive.commit_operations(build_create(board, "p1"), build_create(board, "p2", {"title": "Burn"}))
complete_join(medic, archive, board)
archive.commit_operations(build_set(board, "p1", a=TEXT, b=TEXT))
medic.commit_operations(build_set(board, "p1", c=TEXT, d=TEXT))
complete_meeting(medic, archive)

export = run_cli(archive, "export", "--format", "jsonl").stdout
result = run_cli(target, "import", "-", "--format", "jsonl", "--access-group", "medical", stdin=export)
imported = [content["items"] for content in target.read_snapshot()["boards"].values()]
check_condition(
    imported == [archive.read_items(board)],
    f"the import left the items {[sorted(items) for items in imported]}: {result.stderr.strip()}",
)
