"""Expected: an attachment reaches an archive through a live relay that had evicted it, once that has room.
A faulty relay never takes an offer again that it has confirmed in the same session.
"""

import random

from support.attachments import add_attachment, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
author = add_holder(fleet, "author", archive, board)
relay = add_holder(fleet, "relay", archive, board, options=("--attachment-budget", "250000"))
path = add_attachment(author, random.Random(1).randbytes(100_000))
complete_meeting(author, relay, live=True, local=True)
assert wait_until(lambda: get_attachment_state(author, path) == "forwarded", 60) is not None
own_path = add_attachment(relay, random.Random(2).randbytes(100_000 if IS_CONTROL else 200_000))
complete_meeting(relay, archive, live=True)
assert wait_until(lambda: get_attachment_state(relay, own_path) == "archived", 60) is not None
relay.send_request("DELETE", own_path)
elapsed_s = wait_until(lambda: get_attachment_state(archive, path) == "archived", 20)
check_condition(
    elapsed_s is not None,
    f"after 20 s of live sessions the archive lacks it, and the relay has {relay.get_status()['attachments']}",
)
