"""Expected: a courier confirms an attachment to each of its authors, with a restart after each of their meetings.
A faulty build forgets a confirmation once its copy takes another author's addition. The courier returns to the archive
after each author, so remembering only the last confirmation is not enough. In the control the bytes differ.
"""

import random

from support.attachments import add_attachment, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive, courier = fleet.add_node("archive", is_archive=True), fleet.add_node("courier", "--courier")
authors = [fleet.add_node(f"author-{index}") for index in range(3)]
paths = [
    add_attachment(author, random.Random(index * IS_CONTROL).randbytes(100_000)) for index, author in enumerate(authors)
]
for _ in range(2):
    for author in authors:
        complete_meeting(courier, author)
        courier.kill()
        courier.start()
        complete_meeting(courier, archive)
states = [get_attachment_state(author, path) for author, path in zip(authors, paths, strict=True)]
check_condition(set(states) == {"archived"}, f"after two meetings with each author, the states are {states}")
