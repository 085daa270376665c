"""Expected: a relay carries the requests in a tablet's file, and its next reply has the attachments.
Without the fix: only a session passes a request on.
"""

from support.attachments import add_attachment, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
hq, relay, reader = fleet.add_node("hq", is_archive=True), fleet.add_node("relay"), fleet.add_node("reader")
attachment, path = add_attachment(hq, b"map"), f"{fleet.directory}/reader.bundle"
assert read_attachment(reader, attachment) is None
export_bundle(reader, path)
if IS_CONTROL:
    reader.sync_with(relay)
import_bundle(relay, path)
relay.sync_with(hq)
import_bundle(relay, path, path)
import_bundle(reader, path)
check_condition(read_attachment(reader, attachment) == b"map", "the relay's reply lacks the attachment")
