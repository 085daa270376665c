"""Expected: a conflict on a restricted board has the same `title` as on an ordinary one (RB2).
A faulty build chooses between `title` and `name` while both are sealed text, so a numeric `title` hides the `name`.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_draw

fleet = Fleet()
medic = fleet.add_node("medic")
fleet.run_command("grant", "medic", "medical", "--data-dir", medic.directory)
request = {"name": "Kits"} | ({} if IS_CONTROL else {"access_group": "medical"})
board = medic.send_request("POST", "/v1/boards", request)["id"]
medic.commit_operations(build_create(board, "hose", {"title": 12, "name": "Hose"}, {"count": 1}), build_draw(board, 2))
titles = [conflict["title"] for conflict in medic.list_conflicts()]
check_condition(titles == ["Hose"], f"the titles are {titles}, expected ['Hose']")
