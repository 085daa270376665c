"""Expected: a live uplink that goes silent during an upload ends within 250 s, the tablet dials again, and its
transactions reach the archive (R23, R25, B2).
0.4.0: a complete session on an uplink checks its timeout only while its output queue has room, so it never ends, and
the tablet never dials again although new connections work.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_random_text
from support.proxies import StallingProxy
from support.testbed import wait_until

TIMEOUT_S = 480
SILENCE_S = 330

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
proxy = StallingProxy(archive)
tablet = fleet.add_node("tablet", "--metered-peer", f"127.0.0.1:{proxy.listen_port}")
board = tablet.create_board()
first_id = tablet.commit_operations({"op": "create", "board": board, "item": "first"})
assert wait_until(lambda: tablet.get_transaction_state(first_id) == "archived", 60, interval_s=0.2) is not None
assert (
    wait_until(lambda: any(session["is_complete"] for session in tablet.get_status()["sessions"]), 60, interval_s=0.2)
    is not None
)

# A redial would continue the session before its timeout.
proxy.stalls_redials = True
# The control stalls the connection before the upload instead of during it.
proxy.stall_connections(after_bytes=0 if IS_CONTROL else 20_000)
fields = {"photo": build_random_text(250_000, 1)}
transaction_id = tablet.commit_operations({"op": "create", "board": board, "item": "report", "fields": fields})
assert proxy.has_stalled.wait(60), "the upload did not start"


def is_archived():
    if not tablet.get_status()["sessions"]:
        proxy.stalls_redials = False
    return tablet.get_transaction_state(transaction_id) == "archived"


duration_s = wait_until(is_archived, SILENCE_S, interval_s=1)
status = tablet.get_status()
print(
    "archived after",
    duration_s,
    "s; sessions:",
    status["sessions"],
    "peer_failures:",
    status["peer_failures"],
)
check_condition(
    duration_s is not None,
    f"after {SILENCE_S} s of silence the transaction is {tablet.get_transaction_state(transaction_id)}; "
    "the tablet has dialed "
    f"{len(proxy.stall_events)} time(s), "
    f"and lists {len(status['sessions'])} session(s) and peer_failures {status['peer_failures']}",
)
