"""Expected: a live session brings a requested attachment once the tablet's disk has room again.
A faulty build did not try an offer again that had found no room, until the attachments changed.
"""

import os
from pathlib import Path

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.testbed import wait_until
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=256)
tablet, archive = volume.node, fleet.add_node("archive", is_archive=True)
path = add_attachment(archive, os.urandom(40_000))
# Attachments leave a twentieth of the disk free.
volume.fill_space(free_bytes=(100 if IS_CONTROL else 10) << 20)
assert read_attachment(tablet, path) is None
# The meeting is complete only once the tablet has taken or refused the offer.
complete_meeting(tablet, archive, live=True)
assert IS_CONTROL or "cannot download an attachment" in Path(tablet.directory + ".log").read_text()
volume.free_space()
has_arrived = wait_until(lambda: get_attachment_state(tablet, path) == "archived", 20) is not None
check_condition(has_arrived, f"the attachment is {get_attachment_state(tablet, path)} 20 s after space was freed")
