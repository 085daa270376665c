"""Expected: in both formats, an import gives the items that concurrent writes took above each limit, also on a closed
board (C12). A row without the export's marker, and any other write, must be within the limits (I24).
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("North")
tablets = [add_holder(fleet, name, archive, board) for name in ("first", "second")]
for prefix, node in zip("abc", [archive, *tablets], strict=True):
    node.commit_operations(
        build_create(board, "long", {f"{prefix}{index}": prefix * 250_000 for index in range(2)}),
        build_create(board, "fields", {f"{prefix}_field{index}": index for index in range(400)}),
        build_create(board, "counters", counters={f"{prefix}_counter{index}": index for index in range(400)}),
        build_create(board, "small", {"status": "open"}),
    )
sync_through(archive, *tablets)
assert run_cli(archive, "board", "close", board).returncode == 0
for file_format in ("csv", "jsonl"):
    exported = run_cli(archive, "export", "--format", file_format).stdout
    node = Fleet().add_node("destination", is_archive=True)
    arguments = ("import", "-", "--format", file_format)
    result = run_cli(node, *arguments, stdin=exported.replace(":oversized", ""))
    check_condition("exceeds the limit" in result.stderr, f"without the marker, the import printed {result.stderr!r}")
    for _ in range(2):
        result = run_cli(node, *arguments, stdin=exported)
        snapshot = node.send_request("POST", "/v1/read", {"include_properties": True})
        boards = [(content["items"], content.get("closed")) for content in snapshot["boards"].values()]
        check_condition(boards == [(archive.read_items(board), True)], f"{file_format}: {result.stderr!r}")
