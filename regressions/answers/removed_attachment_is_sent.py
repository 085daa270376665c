"""Expected: a file whose transaction was refused, or whose reference was removed before it left, is not sent. It is
sent once any device has a reference to it again.

0.7.0: every added file travels.
"""

import os

from support.attachments import attach_content, count_attachments, get_attachment_state, read_attachment
from support.bundles import export_bundle
from support.case import check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_set

SIZE = 300_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board(), archive.create_board("other")
tablet = add_holder(fleet, "tablet", archive, board)
names = ("removed", "deleted", "refused", "staged", "shared")
contents = {name: os.urandom(SIZE) for name in names}
paths = {name: attach_content(tablet, board, name, contents[name]) for name in ("removed", "deleted", "shared")}
attach_content(tablet, board, "second", contents["shared"])
tablet.commit_operations(build_set(board, "removed", photo=None))
tablet.commit_operations(build_delete(board, "deleted"), build_delete(board, "shared"))
refused = tablet.send_request("POST", "/v1/blobs", contents["refused"])
try:
    tablet.commit_operations(build_set(board, "unknown", photo=refused))
except ApiError as error:
    assert error.code == "item_not_found", error
staged = tablet.send_request("POST", "/v1/blobs?staged=true", contents["staged"])
paths |= {"refused": "/v1/blobs/" + refused["blob"], "staged": "/v1/blobs/" + staged["blob"]}
tablet.kill()
tablet.start()

export_bundle(tablet, fleet.directory + "/tablet.bundle")
sent_bytes = [os.path.getsize(fleet.directory + "/tablet.bundle"), tablet.sync_with(archive)["bytes_sent"]]
check_condition(
    all(SIZE < count < 2 * SIZE for count in sent_bytes), f"the file and the meeting have {sent_bytes} bytes"
)
check_condition(get_attachment_state(archive, paths["shared"]) == "archived", "the remaining reference lacks its bytes")
counts = [count_attachments(tablet, kind) for kind in ("withheld", "unarchived")]
check_condition(counts == [4, 0], f"the tablet counts {counts} as withheld and as unarchived")


def build_reference(name):
    return {"photo": {"blob": paths[name].rsplit("/", 1)[1], "size": SIZE}}


tablet.commit_operations(build_create(board, "retry", build_reference("refused")))
archive.commit_operations(build_create(board, "copy", build_reference("removed")))
archive.commit_operations(build_create(other_board, "copy-elsewhere", build_reference("deleted")))
assert count_attachments(archive, "missing") == 2
sync_through(archive, tablet)
states = {name: get_attachment_state(archive, paths[name]) for name in names}
check_condition(states == dict.fromkeys(names, "archived") | {"staged": "absent"}, f"the archive has {states}")
read_attachment(archive, paths["staged"])
complete_meeting(tablet, archive)
check_condition(read_attachment(archive, paths["staged"]) == contents["staged"], "a request has not brought the file")
