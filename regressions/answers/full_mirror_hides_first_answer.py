"""Expected: a repeated request returns its first id, also while the mirror lacks space for earlier commits.
An earlier fix: it fails with `outcome_unknown`. The control's disk has space.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task
from support.volumes import Volume

volume = Volume(Fleet(), "archive", size_mib=32, is_archive=True)
archive = volume.node
operation = build_large_task(archive.create_board(), "task", 100_000)
first_id = archive.commit_operations(operation, request_id="create")
archive.kill(signal.SIGTERM)
(volume.path / "mirror").write_bytes(b"")
if not IS_CONTROL:
    volume.fill_space(free_bytes=64 << 10)
try:
    answer = archive.start().commit_operations(operation, request_id="create")
except ApiError as error:
    answer = str(error)
check_condition(answer == first_id, f"the repeated request gives {answer}, expected {first_id}")
