"""Expected: the import of a reply that confirms an attachment does not say that the file has nothing new. A second
import of it does.
Without the fix: both say so, although the first makes the attachment `archived`. The control confirms a transaction.
"""

from support.attachments import add_attachment, get_attachment_state
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
attachment = add_attachment(tablet, b"photo")
if IS_CONTROL:
    tablet.commit_operations(build_create(board, "task"))
path, reply_path = (f"{fleet.directory}/{name}.bundle" for name in ("camp", "reply"))
export_bundle(tablet, path)
import_bundle(archive, path, reply_path)
outputs = [import_bundle(tablet, reply_path) for _ in range(2)]
assert get_attachment_state(tablet, attachment) == "archived"
check_condition(["nothing new" in output for output in outputs] == [False, True], f"the imports print {outputs}")
