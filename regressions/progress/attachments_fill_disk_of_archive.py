"""Expected: attachments leave a twentieth of the disk free, so an archive keeps taking transactions.
An earlier fix: each of eight concurrent downloads is admitted for the same free space, and an archive evicts nothing.
"""

import os
import shutil

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_large_task
from support.volumes import Volume

DISK_MIB = 256

fleet = Fleet()
volume = Volume(fleet, "archive", DISK_MIB, is_archive=True)
archive = volume.node
board = archive.create_board()
crew = add_holder(fleet, "crew", archive, board)
for _ in range(8):
    crew.send_request("POST", "/v1/blobs", os.urandom(35 << 20))
    if IS_CONTROL:
        crew.sync_with(archive)
crew.sync_with(archive)
free_mib = shutil.disk_usage(volume.path).free / 2**20
transaction_id = crew.commit_operations(build_large_task(board, "task", 100_000))
crew.sync_with(archive)
state = crew.get_transaction_state(transaction_id)
check_condition(
    free_mib >= DISK_MIB / 40 and state == "archived", f"{free_mib:.1f} MiB are free, and the edit is {state}"
)
