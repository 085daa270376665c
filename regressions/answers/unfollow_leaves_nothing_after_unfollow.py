"""Expected: `assignment unfollow CREW --leave` leaves the crew's board and the assigned ones.
Without the fix: if the tablet no longer follows CREW, it succeeds and leaves nothing.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
hq, tablet = fleet.add_node("hq", is_archive=True), fleet.add_node("tablet")
crew, tasks = hq.create_board("Crew 12"), hq.create_board("Division A")
hq.send_request("PATCH", f"/v1/boards/{crew}/assignment", {"boards": [tasks]})
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew]})
tablet.sync_with(hq)
assert set(tablet.read_snapshot()["boards"]) == {crew, tasks}
if not IS_CONTROL:
    assert run_cli(tablet, "assignment", "unfollow", "Crew 12").returncode == 0
run_cli(tablet, "assignment", "unfollow", "Crew 12", "--leave").check_returncode()
boards = list(tablet.read_snapshot()["boards"])
check_condition(not boards, f"unfollow --leave has succeeded, and the tablet still stores {boards}")
