"""Expected: once a peer has offered a requested attachment, its status has the size, and says whether room is lacking.
An import counts only the attachments that stay.
Without the fix: the meeting is complete, `size` stays null, and the command says "no peer has offered it yet".
"""

import os

from support.attachments import add_attachment, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
hq = fleet.add_node("hq", is_archive=True)
crew = fleet.add_node("crew", "--attachment-budget", "1MB" if IS_CONTROL else "50KB")
sizes = {add_attachment(hq, os.urandom(size)): size for size in (100_000, 200_000)}
assert not any(read_attachment(crew, attachment) for attachment in sizes)
assert crew.sync_with(hq)["complete"]
crew.kill()
crew.start()
errors = []
for attachment, size in sizes.items():
    read_attachment(crew, attachment)
    status = crew.send_request("GET", attachment + "/status")
    text = run_cli(crew, "attachment", "status", attachment.rpartition("/")[2]).stdout
    if (status["size"], status.get("lacks_room", False), "no room" in text) != (size, not IS_CONTROL, not IS_CONTROL):
        errors.append(f"{status}: {text!r}")
    crew.send_request("DELETE", attachment)

assert not any(read_attachment(crew, add_attachment(hq, os.urandom(30_000))) for _ in range(2))
path = f"{fleet.directory}/crew.bundle"
export_bundle(crew, path)
import_bundle(hq, path, path)
output = import_bundle(crew, path)
if ("2 new attachments" if IS_CONTROL else "no room for 1 attachment") not in output:
    errors.append(output)
check_condition(not errors, f"wrong reports: {errors}")
