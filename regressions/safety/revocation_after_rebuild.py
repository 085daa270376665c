"""Expected: an acknowledged revocation is permanent, also after one damaged file (O5, S11).
0.4.0: a rebuild drops all notices. The revoked tablet syncs with the archive again, reads new data and writes.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.operations import build_add, build_supply

fleet = Fleet()
archive, revoked = fleet.add_node("archive", is_archive=True), fleet.add_node("revoked")
board = revoked.create_board()
revoked.commit_operations(build_supply(board, "hose", 40))
revoked.sync_with(archive)
fleet.run_command("revoke", "revoked", "--yes", "--data-dir", archive.directory)
archive.commit_operations(build_supply(board, "after-revocation", 7))
revoked.commit_operations(build_add(board, "hose", -40))
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(archive)
archive.start()
try:
    print(revoked.sync_with(archive))
except ApiError as error:
    print(error)
leaked_count, hose_count = find_count(revoked, board, "after-revocation"), find_count(archive, board, "hose")
check_condition(
    leaked_count is None and hose_count == 40,
    f"the revoked tablet reads the count {leaked_count} of a later item; the archive shows {hose_count}, expected 40",
)
