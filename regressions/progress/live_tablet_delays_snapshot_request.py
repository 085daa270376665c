"""Expected: an edit follows a chain of live sessions (B2). 0.5.0: the relay with the uplink has compacted past the
edit, and the tablet asks for snapshots only after two further meetings, which a live session counts 10 minutes apart.
"""

from support.case import IS_CONTROL, check_condition
from support.live_chain import LiveChain

chain = LiveChain()
if not IS_CONTROL:
    chain.compact_leader()
chain.open_sessions()
check_condition(chain.wait_for_edit(60), "the live sessions did not bring the edit")
