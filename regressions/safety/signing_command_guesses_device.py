"""Expected: `revoke`, `grant` and `withdraw` fail if a name may mean a spare, and `revoke` finds a known one.
Release 0.7.0 took the register's device of that name, and reported success. The control gives the spares other names.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet, Node
from support.meetings import complete_meeting
from support.testbed import run_command

fleet = Fleet()
hq, camp_directory = fleet.add_node("hq", is_archive=True), f"{fleet.directory}/camp"
for name in ("lost", "broken"):
    fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name)
fleet.run_command("grant", "lost", "broken", "medical", "--data-dir", hq.directory)
fleet.run_command("revoke", "lost", "--data-dir", hq.directory)
fleet.run_command("delegate", "camp", "--count", "5", "--output-dir", camp_directory)


def start_spare(name):
    directory = f"{fleet.directory}/spare-{name}"
    run_command("enroll", "--fleet-dir", camp_directory, "--data-dir", directory, "--name", name + "-b" * IS_CONTROL)
    return Node(fleet, f"spare-{name}", directory).start()


def is_accepted(*arguments):
    return run_cli(hq, *arguments, "--fleet-dir", f"{fleet.directory}/fleet").returncode == 0


# The archive never hears of the first spare.
_, known, other = (start_spare(name) for name in ("lost", "broken", "other"))
for spare in known, other:
    complete_meeting(spare, hq)
expected = {("grant", "broken", "medical"): IS_CONTROL, ("withdraw", "broken", "medical"): IS_CONTROL}
if not IS_CONTROL:
    expected |= {("revoke", "broken"): False, ("revoke", "lost"): False, ("withdraw", "lost", "medical"): False}
    expected |= {("grant", "lost", "medical"): False, ("revoke", "other"): True}
actual = {arguments: is_accepted(*arguments) for arguments in expected}
revoked = [device["name"] for device in hq.send_request("GET", "/v1/devices")["devices"] if device["is_revoked"]]
check_condition(
    actual == expected and revoked == ["other"] * (not IS_CONTROL),
    f"the accepted commands are {actual}, and the archive has revoked {revoked}",
)
