"""Expected: attachments pass a gateway that has a live session with an archive, also after evictions.
A faulty gateway offers each attachment once in a session. If it has evicted one and its author uploads it again, it
never learns that this copy is archived. It cannot evict such copies, and takes no other once they fill its budget.
"""

import random

from support.attachments import add_attachment, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.testbed import wait_until

generator = random.Random(1)


def add_photos(node, count):
    return [add_attachment(node, generator.randbytes(100_000)) for _ in range(count)]


def wait_until_archived(node, paths, timeout_s):
    """Has `node` meet the gateway until the archive has `paths`. Returns None after `timeout_s`."""

    def is_archived():
        complete_meeting(node, gateway, local=True)
        return all(get_attachment_state(archive, path) == "archived" for path in paths)

    return wait_until(is_archived, timeout_s, interval_s=1)


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
gateway = fleet.add_node("gateway", "--attachment-budget", "250000")
board = archive.create_board()
first, second = (add_holder(fleet, name, archive, board) for name in ("first", "second"))
early_paths = add_photos(first, 2)
complete_meeting(first, gateway, local=True)
complete_meeting(gateway, archive, live=True)
assert wait_until(lambda: gateway.get_status()["attachments"]["undelivered_count"] == 0, 60) is not None
if IS_CONTROL:
    complete_meeting(first, gateway, local=True)

# These evict the early ones. The clock orders the evictions.
gateway.send_request("PUT", "/v1/clock", {"offset_s": 10})
assert wait_until_archived(second, add_photos(second, 2), 60) is not None
assert wait_until(lambda: gateway.get_status()["attachments"]["undelivered_count"] == 0, 60) is not None
complete_meeting(second, gateway, local=True)
complete_meeting(first, gateway, local=True)

late_paths = add_photos(second, 1)
elapsed_s = wait_until_archived(second, late_paths, 20)
check_condition(
    elapsed_s is not None,
    f"after 20 s of meetings the new attachment is {get_attachment_state(second, late_paths[0])}; "
    f"the gateway has {gateway.get_status()['attachments']}",
)
