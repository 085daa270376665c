"""Expected: a gateway stores the attachments in a reply to it, however late that is. Another device does not.
Without the fix: once the carried request has expired, the gateway drops them, and says that the file has nothing new.
"""

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.testbed import wait_until

fleet = Fleet()
hq, gateway, reader, other = (
    fleet.add_node(name, is_archive=name == "hq") for name in ("hq", "gateway", "reader", "other")
)
attachment, path = add_attachment(hq, b"map"), f"{fleet.directory}/camp.bundle"
assert read_attachment(reader, attachment) is None
reader.sync_with(gateway)
export_bundle(gateway, path)
import_bundle(hq, path, path)


def has_expired():
    export_bundle(gateway, path + ".probe")
    return import_bundle(hq, path + ".probe", path + ".probe").rstrip().endswith(" 0 attachments.")


if not IS_CONTROL:
    set_persistent_clocks(fleet, 3 * DAY_S)
    gateway.kill()
    gateway.start()  # A start expires the carried requests.
    assert wait_until(has_expired, 60) is not None
output = import_bundle(gateway, path)
import_bundle(other, path)
assert get_attachment_state(other, attachment) == "absent"
reader.sync_with(gateway)
check_condition(read_attachment(reader, attachment) == b"map", f"the reader lacks the attachment after {output!r}")
