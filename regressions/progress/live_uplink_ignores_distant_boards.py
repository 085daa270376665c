"""Expected: a live uplink downloads the boards of a tablet two meetings away once it has heard of them (B2, R16)."""

from support.case import check_condition
from support.live_chain import LiveChain

chain = LiveChain()
chain.open_sessions()
check_condition(chain.wait_for_edit(90), "the live sessions did not bring the edit")
