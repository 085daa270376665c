"""Expected: in a large fleet, a tablet stores at most one day's allowance, 16 MiB, for a tablet two meetings away.
Open: its request has no such limit. It cancels the response once the allowance is used up, and keeps what is in flight,
which a fast link makes tens of megabytes. In the control it has not heard of that tablet.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_large_task

# The allowance, and 1 MiB for the last entries of a response.
MAX_RELAY_BYTES = 17 << 20
TASK_COUNT, TASK_BYTES = 600, 200_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
reports, supplies = (archive.create_board(name) for name in ("reports", "supplies"))
author = add_holder(fleet, "author", archive, reports)
neighbor, relay = (add_holder(fleet, name, archive, supplies) for name in ("neighbor", "relay"))
if not IS_CONTROL:
    complete_meeting(author, neighbor, local=True)
complete_meeting(neighbor, relay, local=True)
for index in range(TASK_COUNT):
    author.commit_operations(build_large_task(reports, f"report-{index}", TASK_BYTES))
complete_meeting(author, archive, local=True)
complete_meeting(relay, archive, local=True)
relay_bytes = relay.get_status()["relay_bytes"]
check_condition(
    relay_bytes <= MAX_RELAY_BYTES, f"relay_bytes {relay_bytes} exceeds {MAX_RELAY_BYTES} after one meeting"
)
