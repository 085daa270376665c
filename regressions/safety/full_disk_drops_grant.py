"""Expected: any notice that arrives on a full disk is stored once the disk has space, without another meeting (S28).
0.6.0 keeps only revocations, and discards write-offs, grants and withdrawals. The control does not fill the disk.
"""

from support.alerts import send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_random_text, build_supply
from support.testbed import wait_until
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=24)
tablet, board = volume.node, volume.node.create_board()
tablet.commit_operations(build_supply(board, count=0))
mate = add_holder(fleet, "mate", tablet, board)

refusal_count = 0
while refusal_count < 3 and not IS_CONTROL:
    # Each refused write frees what the node can still release.
    volume.fill_space()
    try:
        tablet.commit_operations(build_draw(board, 1))
    except ApiError as error:
        assert error.code == "storage_full", error
        refusal_count += 1

fleet.run_command("grant", "tablet", "medical", "--data-dir", mate.directory)
send_alert(mate, [board], build_random_text(1000, 0))
print(tablet.sync_with(mate, local=True).get("error"))
if not IS_CONTROL:
    volume.free_space()
expected = mate.send_request("GET", "/v1/statements")
assert expected["statements"]
is_stored = wait_until(lambda: tablet.send_request("GET", "/v1/statements") == expected, 120) is not None
check_condition(is_stored, "the tablet lacks the grant that it has received on a full disk")
