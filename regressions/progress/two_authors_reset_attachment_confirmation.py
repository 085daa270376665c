"""Expected: a courier's round trips confirm an attachment to each of its authors, who can then evict it.
A faulty build keeps one addition on the courier. The earlier author replaces the confirmation of the later one's by its
own unconfirmed id, and the later author replaces that. So a fixed route confirms neither, and their budgets stay full.
In the control the authors add different bytes.
"""

import random

from support.attachments import add_attachment, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting

ROUND_TRIP_COUNT = 10
contents = [random.Random(seed).randbytes(100_000) for seed in range(3)]

fleet = Fleet()
archive, courier = fleet.add_node("archive", is_archive=True), fleet.add_node("courier", "--courier")
authors = [fleet.add_node(name, "--attachment-budget", "150000") for name in ("first", "second")]
paths = [add_attachment(authors[0], contents[0])]
set_clocks(fleet, 60)
paths.append(add_attachment(authors[1], contents[IS_CONTROL]))
for _ in range(ROUND_TRIP_COUNT):
    for peer in (archive, *authors):
        complete_meeting(courier, peer)
states = [get_attachment_state(author, path) for author, path in zip(authors, paths, strict=True)]
errors = []
for author in authors:
    try:
        add_attachment(author, contents[2])
    except ApiError as error:
        errors.append(str(error))
print(states, [get_attachment_state(archive, path) for path in paths])
check_condition(not errors, f"after {ROUND_TRIP_COUNT} round trips the states are {states}, and additions get {errors}")
