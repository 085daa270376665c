"""A repeated alert request with the same boards and text returns the first id, also after a withdrawal.

A faulty build answered `has_other_content`, since it could no longer decrypt the first alert. The command line then
said that nothing was sent, although the alert is delivered.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

with contextlib.closing(Fleet()) as fleet:
    tablet = fleet.add_node("tablet")
    fleet.add_node("mate").kill()
    fleet.run_command("grant", "tablet", "mate", "medical", "--data-dir", tablet.directory)
    board = tablet.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
    request = {"boards": [board], "text": "Send a medic.", "request_id": "alert-1"}
    first = tablet.send_request("POST", "/v1/alerts", request)
    fleet.run_command("withdraw", "mate" if IS_CONTROL else "tablet", "medical", "--data-dir", tablet.directory)
    repeated = tablet.send_request("POST", "/v1/alerts", request)
    check_condition(repeated == first, f"the first response is {first}, and the repeated one {repeated}")
    other = tablet.send_request("POST", "/v1/alerts", {**request, "text": "Send two medics."})
    check_condition(other == {**first, "has_other_content": True}, f"the response for another text is {other}")
