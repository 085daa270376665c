"""Expected: of two concurrent values with equal stamps the greater wins, also on a restricted board.
Open: the sealed values are compared, so each field gets a random winner.
"""

import time

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_set

fleet = Fleet()
first, second = fleet.add_node("medic-1"), fleet.add_node("medic-2")
fleet.run_command("grant", "medic-1", "medic-2", "medical", "--data-dir", first.directory)
group = {} if IS_CONTROL else {"access_group": "medical"}
board = first.send_request("POST", "/v1/boards", {"name": "Patients", **group})["id"]
names = [f"field-{index}" for index in range(32)]
for item in map(str, range(10)):
    first.commit_operations(build_create(board, item))
    second.sync_with(first, join=[board])
    time.sleep(2.05 - time.time() % 1)
    for node, value in ((first, 1), (second, 2)):
        node.commit_operations(build_set(board, item, **dict.fromkeys(names, value)))
    second.sync_with(first)
    changes = send_query(first, f"/v1/boards/{board}/item/history", id=item)["changes"]
    if changes[-2]["stamp"] == changes[-1]["stamp"]:
        break
else:
    raise AssertionError("no attempt has given equal stamps")
values = list(first.read_items(board)[item]["fields"].values())
check_condition(
    set(values) == {2}, f"the edits wrote 1 and 2 to each field with equal stamps, and the item has {values}"
)
