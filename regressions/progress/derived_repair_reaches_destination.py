"""Expected: an edit that one tablet shows through a repair reaches a holder of only the destination, on each route.
A prototype in which only authors and archives published repairs failed all of them. 0.7.0 passes.
"""

from support.bundles import export_bundle, import_bundle
from support.case import check_condition
from support.derived_repair import EDITED_FIELDS, StrandedEdit
from support.meetings import complete_meeting

shown = {}
for route in ("dialer", "listener", "restart", "mate", "courier", "bundle", "join"):
    case = StrandedEdit()
    case.deliver_edit()
    holder, reader = case.holder, case.reader
    if route == "restart":
        holder.kill()
        holder.start()
    if route in ("dialer", "restart"):
        complete_meeting(reader, holder, relay=False)
    elif route == "listener":
        complete_meeting(holder, reader)
    elif route in ("mate", "courier"):
        relay = case.relays[2] if route == "mate" else case.fleet.add_node("courier")
        complete_meeting(relay, holder)
        complete_meeting(reader, relay)
    elif route == "bundle":
        export_bundle(holder, path := f"{case.fleet.directory}/holder.bundle")
        import_bundle(reader, path)
    else:
        reader = case.add_joiner(holder)
    shown[route] = case.read_fields(reader)
    case.fleet.close()
check_condition(all(fields == EDITED_FIELDS for fields in shown.values()), f"by route, the reader shows {shown}")
