"""Expected: after a restore of the archive and the loss of a gateway without edits, no transaction is missing.
An undone fix made edits follow an entry of the archive whose only other copy was on that gateway.
The control has 11 concurrent edits, too few for such an entry.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

AUTHOR_COUNT = 11 if IS_CONTROL else 13

fleet = Fleet()
archive, depot, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("depot"), fleet.add_node("gateway")
board = depot.create_board("board")
depot.commit_operations(build_create(board, "first"))
complete_meeting(depot, archive)
authors = [add_holder(fleet, f"author-{index}", archive, board) for index in range(AUTHOR_COUNT)]
writer = add_holder(fleet, "writer", archive, board)
backup = archive.create_backup()
for author in authors:
    author.commit_operations(build_create(board, author.name))
for author in authors:
    complete_meeting(author, gateway)
for node in (gateway, gateway, writer):
    complete_meeting(node, archive, metered=True)
assert len(writer.read_items(board)) == AUTHOR_COUNT + 1
writer.commit_operations(build_create(board, "later"))

gateway.kill()
archive.restore_backup(backup)
writer.sync_with(archive, metered=True)
missing = archive.get_status()["missing"]
print("missing:", missing)
for node in [*authors, writer, depot] * 3:
    node.sync_with(archive, metered=True)
status = archive.get_status()
print(status["missing"], sorted(archive.read_items(board)))
check_condition(
    not status["missing"] and "later" in depot.read_items(board),
    f"every author has met the archive three times, which still misses {status['missing']}",
)
