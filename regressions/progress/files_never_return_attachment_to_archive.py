"""Expected: a restored archive regains a requested attachment from its author through files, as it does in meetings.
The author writes no reply to a reply, and an old file does not make it send the attachment again.
Without the fix: the archive drops the request in a tablet's file, while the author reports `archived`.
"""

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
hq, author, reader = fleet.add_node("hq", is_archive=True), fleet.add_node("author"), fleet.add_node("reader")
board = hq.create_board()
for tablet in (author, reader):
    tablet.sync_with(hq, join=[board])
backup = hq.create_backup()
attachment = add_attachment(author, b"photo")
author.sync_with(hq)
hq.restore_backup(backup)
assert read_attachment(reader, attachment) is None
path, author_states = f"{fleet.directory}/camp.bundle", []
for index, tablet in enumerate((reader, author, author, reader)):
    if IS_CONTROL:
        tablet.sync_with(hq)
        continue
    export_bundle(tablet, f"{path}.{tablet.name}")
    import_bundle(hq, f"{path}.{tablet.name}", f"{path}.{index}")
    import_bundle(tablet, f"{path}.{index}")
    author_states.append(get_attachment_state(author, attachment))
if not IS_CONTROL:
    import_bundle(author, f"{path}.1")
states = [get_attachment_state(node, attachment) for node in (hq, author, reader)]
check_condition(
    read_attachment(reader, attachment) == b"photo"
    and states == ["archived"] * 3
    and (IS_CONTROL or author_states[1] == "saved"),
    f"the archive, the author and the reader report {states}, and the author has reported {author_states}",
)
