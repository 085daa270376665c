"""Expected: a retry on a restricted board overwrites no edit, also if both have one stamp and the task then moves (P1).
An attempt to keep both values in one register, which names one transaction, showed the retry's for good.
"""

from support.case import check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_move, build_set
from support.ties import add_medics, create_tied_task

fleet = Fleet()
first, second, (source, destination) = add_medics(fleet)
archive = fleet.add_node("archive", is_archive=True)


def send_request(item):
    first.commit_operations(build_set(source, item, status="waiting"), request_id=item)


def lose_first_commit(item):
    backup = first.create_backup(f"backup-{item}")
    send_request(item)
    complete_meeting(first, archive)
    first.restore_backup(backup)


def commit_edits(item):
    send_request(item)
    second.commit_operations(build_set(source, item, status="treated"))


item = create_tied_task(first, second, source, commit_edits, lose_first_commit)
second.commit_operations(build_move(source, item, destination))
sync_through(archive, first, second)
values = [node.read_items(destination)[item]["fields"]["status"] for node in (first, second)]
check_condition(values == ["treated"] * 2, f"the devices show {values}")
