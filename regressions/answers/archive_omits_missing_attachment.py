"""Expected: an archive counts, lists and requests each reference that it shows and lacks, until it has the bytes, the
reference is gone, or an operator cancels the request. All of that outlasts a restart.

0.7.0: its status has no count, and no command lists or ends a request.
"""

import hashlib
import json

from support.attachments import add_attachment, count_attachments, list_requests, read_attachment
from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
hashes = {name: hashlib.sha256(name.encode()).hexdigest() for name in ("arriving", "deleted", "cancelled")}
for name, blob in hashes.items():
    tablet.commit_operations(build_create(board, name, {"photo": {"blob": blob, "size": len(name), "name": name}}))
complete_meeting(tablet, archive)


def check_missing(*names):
    listed = sorted((request["name"], request["reason"]) for request in list_requests(archive))
    count = count_attachments(archive, "missing")
    check_condition(
        count == len(names) and listed == [(name, "referenced") for name in names],
        f"expected {names}, and the archive counts {count} and lists {listed}",
    )


check_missing("arriving", "cancelled", "deleted")
archive.commit_operations(build_delete(board, "deleted"))
check_missing("arriving", "cancelled")
run_cli(archive, "attachment", "cancel", hashes["cancelled"]).check_returncode()
archive.kill()
archive.start()
check_missing("arriving")
add_attachment(tablet, b"arriving")
complete_meeting(tablet, archive)
check_missing()

for index in range(1_100):
    assert read_attachment(tablet, f"/v1/blobs/{index:064x}") is None
requests = json.loads(run_cli(tablet, "attachment", "requests", "--json").stdout)["requests"]
own_ids = [request["id"] for request in requests if request["reason"] == "read"]
check_condition(len(own_ids) == 1_100, f"the tablet has kept {len(own_ids)} of 1,100 requests")
run_cli(tablet, "attachment", "cancel", *own_ids[1:]).check_returncode()
check_condition(count_attachments(tablet, "requested") == 1, f"the requests are {list_requests(tablet)[:3]}")
