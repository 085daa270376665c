"""Expected: a condition of `find` and `board find` selects by the shown value, whether that is a number or
text, and takes a name as the imported file has it. The API keeps its JSON types without `coerce_text`.
0.6.0: a number selects no text, and `Radio Code` names no field.
"""

import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("dispatcher")
board = node.create_board("Radio")
codes = {"a": "0412", "b": "1207", "c": 1207, "d": "-120.50", "e": "n/a", "f": 0.25}
node.commit_operations(*(build_create(board, item, {"radio_code": code}) for item, code in codes.items()))
expected = {
    "radio_code=1207": "bc",
    "Radio Code=1207": "bc",
    "radio_code=412": "",
    'radio_code="1207"': "b",
    "RADIO_CODE!=1207": "adef",
    "radio_code in 1207,0412": "abc",
    "radio_code>=412": "abc",
    "radio_code<.5": "df",
    "radio_code>-120.4": "abcf",
}
if IS_CONTROL:
    expected = {"radio_code=0412": "a"}
selected = {}
for condition in expected:
    rows = json.loads(run_cli(node, "find", "--where", condition, "--json").stdout)["rows"]
    selected[condition] = "".join(row["item"] for row in rows)
condition = "radio_code=0412" if IS_CONTROL else "Radio Code=1207"
page = json.loads(run_cli(node, "board", "find", "Radio", "--where", condition, "--json").stdout)
expected["board find"], selected["board find"] = expected[condition], "".join(item["id"] for item in page["items"])
rows = node.send_request("POST", "/v1/query", {"where": [{"field": "radio_code", "op": "eq", "value": 1207}]})["rows"]
expected["API"], selected["API"] = "c", "".join(row["item"] for row in rows)
warning = run_cli(node, "find", "--where", "raido_code!=1", "--json").stderr
check_condition(
    selected == expected and (IS_CONTROL or "raido_code" in warning),
    f"the conditions select {selected}, expected {expected}, and a misspelled name gives {warning!r}",
)
