"""Expected: a device either hides a restricted board or shows its values, also after a cut meeting (RB4, OG2).
In a faulty build a grant opens earlier values only through the withdrawals, which travel in the order of their hashes.
So the grant can precede them, and the device shows each value as U+FFFD. The control's meetings are not cut.
"""

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create

MEMBER_COUNT, TABLET_COUNT, WINDOW_BYTES = 60, 10, 30_000

fleet = Fleet()
medic = fleet.add_node("medic")
members = [f"member-{index}" for index in range(MEMBER_COUNT)]
for name in members:
    fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name)
fleet.run_command("grant", "medic", *members, "medical", "--data-dir", medic.directory)
board = medic.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
medic.commit_operations(build_create(board, "patient", {"allergy": "penicillin"}))
# Like an archive, each stores the board without the grant. One grant can be in the last window by chance.
tablets = [add_holder(fleet, f"tablet-{index}", medic, board) for index in range(TABLET_COUNT)]
for name in members:
    fleet.run_command("withdraw", name, "medical", "--data-dir", medic.directory)
for tablet in tablets:
    fleet.run_command("grant", tablet.name, "medical", "--data-dir", medic.directory)

values = set()
for tablet in tablets:
    for _ in range(50):
        report = complete_meeting(tablet, medic) if IS_CONTROL else sync_in_window(tablet, medic, WINDOW_BYTES)
        if not isinstance(items := find_items(tablet, board), str):
            values.add(items["patient"]["fields"]["allergy"])
        if report["complete"]:
            break
check_condition(values == {"penicillin"}, f"the tablets have shown the values {sorted(values)!a}")
