"""Expected: a complete meeting on a local link includes the repairs that its upload causes, also if that upload stalls.
Without the fix: the response precedes the upload, and the tablet does not ask again. The control has no stall.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task, build_move, build_random_text, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, target = (archive.create_board() for _ in range(2))
archive.commit_operations(build_create(source, "1"))
mover = add_holder(fleet, "mover", archive, source, target)
tablet = add_holder(fleet, "tablet", archive, target, options=["--relay-budget", "0"])
# The repair carries this value, so it is too large to be pushed.
archive.commit_operations(build_set(source, "1", note=build_random_text(40_000, seed=1)))
for index in range(5):
    mover.commit_operations(build_large_task(target, f"task-{index}", 2_000))
mover.commit_operations(build_move(source, "1", target))
complete_meeting(tablet, mover)
stall = None if IS_CONTROL else (0, 7_000, 2.0)
with contextlib.closing(Proxy(archive, stall=stall, bytes_per_s=10_000_000)) as proxy:
    complete_meeting(tablet, proxy)
own, expected = (sorted(node.read_items(target).get("1", {}).get("fields", {})) for node in (tablet, archive))
check_condition(own == expected == ["note"], f"the tablet shows the fields {own}, and the archive {expected}")
