"""Expected: a failed request changes nothing, unless its code is `outcome_unknown` or `shutting_down` (A23).
0.4.0: a sync with `join` changes the replica set before it connects, so the board stays joined after
`peer_unreachable`.
"""

import socket

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

fleet = Fleet()
holder, tablet = fleet.add_node("holder"), fleet.add_node("tablet")
holder.create_board("Division A")
if not IS_CONTROL:
    tablet.sync_with(holder)
with socket.socket() as closed_port:
    closed_port.bind(("127.0.0.1", 0))
    request = {"address": f"127.0.0.1:{closed_port.getsockname()[1]}", "join": ["Division A"]}
    try:
        tablet.send_request("POST", "/v1/sync", request)
    except ApiError as error:
        boards = tablet.send_request("GET", "/v1/boards?replicated_only=true")["boards"]
        check_condition(not boards, f"the request failed with {error.code}, and the replica set is {boards}")
