"""Expected: an archive whose log mirror lacks space keeps its own entries in the mirror until the disk is full, and
then drops only those that are intact in the database (S12). A faulty build trims the mirror as soon as a tablet has
them, so one damaged file hides acknowledged commits. The control has no damage.
"""

import contextlib
import shutil
import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.testbed import wait_until
from support.volumes import Volume

fleet = Fleet()
OWN_NOTES = [build_random_text(200_000, seed) for seed in range(90)]


def create_archive(name):
    """Returns the volume and board of a stopped archive with 18 MB of archived commits that its log mirror lacks."""
    volume = Volume(fleet, name, 400, is_archive=True)
    archive = volume.node
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    tablet = add_holder(fleet, f"{name}-tablet", archive, board)
    for note in OWN_NOTES:
        archive.commit_operations(build_set(board, "hose", note=note))
    archive.commit_operations(build_draw(board, 10))
    for _ in range(3):
        volume.resize((shutil.disk_usage(volume.path).used >> 20) + 4)
        archive.send_request("POST", "/v1/compact")
    complete_meeting(tablet, archive, local=True)
    tablet.kill()
    archive.send_request("POST", "/v1/compact")
    archive.kill(signal.SIGTERM)
    return volume, board


def count_after_database_loss(volume, board):
    volume.resize(400)
    if not IS_CONTROL:
        get_database_path(volume.node).unlink()
    count = find_active_count(volume.node.start(), board)
    volume.node.kill()
    return count


def count_after_trim_on_full_disk():
    volume, board = create_archive("full")
    archive, path = volume.node, get_database_path(volume.node)
    if not IS_CONTROL:
        content = path.read_bytes()
        flip_byte(path, max(content.find(OWN_NOTES[45][start : start + 16].encode()) for start in (9_000, 9_100)))
    volume.fill_space()
    archive.start()

    def is_trimmed():
        with contextlib.suppress(ApiError):
            archive.send_request("POST", "/v1/compact")
        return (volume.path / "mirror").stat().st_size < 8 << 20

    volume.fill_space()
    is_trimmed()
    # This space holds the entry's repair, but not the reserve.
    volume.shrink_filler(3 << 20)
    assert wait_until(is_trimmed, timeout_s=90, interval_s=1) is not None, "the full disk has not cut the mirror"
    archive.kill(signal.SIGTERM)
    volume.resize(400)
    second = fleet.add_node("second", is_archive=True)
    archive.start()
    for _ in range(3):
        second.sync_with(archive, local=True)
    return find_active_count(second, board)


counts = [count_after_database_loss(*create_archive("low")), count_after_trim_on_full_disk()]
fleet.close()
check_condition(counts == [30, 30], f"the counts after a lost database and after a damaged entry are {counts}")
