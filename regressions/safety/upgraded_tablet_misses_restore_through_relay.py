"""Expected: an archive that lacks an attachment which it confirmed under 0.7.0 regains it from the upgraded author.

A faulty build ignores the first generation if a relay brings it, and then finds nothing new in a meeting with the
archive. The board is restricted, so the archive requests no reference. In the control the author meets no relay.
"""

import os

from support.attachments import attach_content, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.restricted import create_restricted_board
from support.upgrades import upgrade_nodes, use_release_0_7

use_release_0_7()
fleet = Fleet()
archive, medic, relay = fleet.add_node("archive", is_archive=True), fleet.add_node("medic"), fleet.add_node("relay")
board = create_restricted_board(medic, "Patients")
complete_meeting(medic, archive)
backup = archive.create_backup()
path = attach_content(medic, board, "patient", os.urandom(100_000))
complete_meeting(medic, archive)
archive.restore_backup(backup)
upgrade_nodes(archive, medic, relay)

if not IS_CONTROL:
    # The relay uses attachments, so it learns the archive's generation.
    attach_content(relay, relay.create_board(), "task", b"photo")
    complete_meeting(relay, archive)
    complete_meeting(medic, relay)
sync_through(archive, medic)
states = [get_attachment_state(node, path) for node in (medic, archive)]
check_condition(states == ["archived"] * 2, f"the author and the archive report {states}")
