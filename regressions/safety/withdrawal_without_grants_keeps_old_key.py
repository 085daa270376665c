"""Expected: a node refuses a withdrawal that a client submits before the grants of its rotation, and takes it later.
Without the fix: it lists the device as withdrawn, and its members still write under the key that this device has.
The control submits the grants first.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting

fleet = Fleet()
office, medic, former = (fleet.add_node(name) for name in ("office", "medic", "former"))
spares = [f"spare-{index}" for index in range(12)]
for name in spares:
    fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name)
fleet.run_command("grant", "medic", "former", *spares, "medical", "--data-dir", office.directory)
complete_meeting(medic, office)
fleet.run_command("withdraw", "former", "medical", "--data-dir", office.directory)

known, issued = (node.send_request("GET", "/v1/statements")["statements"] for node in (medic, office))
# The content of a grant starts with 0, and that of a withdrawal with 1.
*grants, withdrawal = sorted((each for each in issued if each not in known), key=lambda each: each["content"])
assert len(grants) == 2, grants


def submit_statements(*statements):
    """Returns whether the medic then lists the former member."""
    try:
        medic.send_request("POST", "/v1/statements", {"statements": statements})
    except ApiError as error:
        assert error.status == 400, error
    (group,) = medic.send_request("GET", "/v1/access-groups")["access_groups"]
    return former.get_status()["device"] in group["members"]


for statements in [] if IS_CONTROL else [[withdrawal], [withdrawal, grants[0], grants[0]]]:
    check_condition(submit_statements(*statements), "the medic has applied a withdrawal without all of its grants")
check_condition(submit_statements(grants[0]), "a grant has withdrawn the former member")
check_condition(not submit_statements(withdrawal, grants[1]), "the medic has refused the whole rotation")
