"""Expected: an archive that was rebuilt in memory reads and uploads (docs/internals/storage.md#damage, B2, B11)."""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=96, is_archive=True)
archive, author, joiner = volume.node, fleet.add_node("author"), fleet.add_node("joiner")
board, supplies = author.create_board(), author.create_board("supplies")
author.commit_operations(build_supply(supplies))
sync_through(archive, author)
holder = add_holder(fleet, "holder", archive, board)
for index in range(40):
    author.commit_operations(build_large_task(board, f"task-{index}", 200_000))
sync_through(archive, author)
archive.kill(signal.SIGTERM)
volume.fill_space()
if not IS_CONTROL:
    damage_state_row(archive)
archive.start()
holder.commit_operations(build_create(board, "note"))
joiner.change_replica_set(join=[supplies])
errors = {node.sync_with(Proxy(archive, bytes_per_s=5e6)).get("error") for node in [joiner, holder] * 10}
counts = [find_count(joiner, supplies, "hose"), len(holder.read_items(board))]
check_condition(
    counts == [40, 41], f"after 10 meetings each, the count and the task count are {counts}; errors: {errors}"
)
