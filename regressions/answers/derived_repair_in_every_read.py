"""Expected: change events, live queries, history and preconditions agree with a read of a repaired task, also on
restricted boards, although no entry has the repair.
"""

import contextlib
import http.client
import json

from support.case import check_condition
from support.derived_repair import EDITED_FIELDS, StrandedEdit
from support.operations import build_set


def read_event(response):
    return next(json.loads(line[5:]) for line in response if line.startswith(b"data:"))


def read_answers(case):
    holder, board = case.holder, case.destination
    cursor = holder.read_snapshot()["cursor"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", holder.api_port, timeout=60)) as connection:
        query = json.dumps({"boards": [board], "follow": True})
        connection.request("POST", "/v1/query", query, {"Authorization": "Bearer " + holder.token})
        response = connection.getresponse()
        read_event(response)
        case.deliver_edit()
        changed_rows = read_event(response)["changed"]
    item = holder.send_request("GET", f"/v1/boards/{board}/item?id=task")
    history = holder.send_request("GET", f"/v1/boards/{board}/item/history?id=task")
    answers = {
        "event": any(board in event["boards"] for event in holder.read_events(cursor)),
        "live query": [row["fields"] for row in changed_rows] == [EDITED_FIELDS],
        "item": item["fields"] == EDITED_FIELDS and item["last_change"] is not None,
        "history": case.edit_id in [change["transaction"] for change in history["changes"]],
        "no entry": holder.get_status()["repair_count"] == 0,
    }
    precondition = {"board": board, "item": "task", "fields": EDITED_FIELDS}
    operation = build_set(board, "task", crew=1)
    answers["precondition"] = holder.attempt_commit(operation, preconditions=[precondition]) is not None
    return answers


for access_group in (None, "medical"):
    case = StrandedEdit(access_group)
    answers = read_answers(case)
    case.fleet.close()
    check_condition(all(answers.values()), f"with access_group {access_group}, the answers are {answers}")
