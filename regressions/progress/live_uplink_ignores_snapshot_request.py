"""Expected: a live uplink downloads the snapshots of a tablet that has first asked for their history (B2, R17)."""

from support.case import check_condition
from support.live_chain import LiveChain
from support.meetings import complete_meeting

chain = LiveChain()
# A tablet asks for history when a peer that it has met before leaves it behind.
complete_meeting(chain.tablet, chain.mate)
chain.compact_leader()
chain.open_sessions()
# The request for history reaches the leader meanwhile.
chain.wait_for_edit(8)
chain.tablet.send_request("PUT", "/v1/clock", {"offset_s": 5 * 86_400})
check_condition(chain.wait_for_edit(90), "the live sessions did not bring the snapshot")
