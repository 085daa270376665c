"""Expected: an import keeps the group of an exported board, and refuses a file that may be meant as restricted.
Release 0.7.0 created or filled an ordinary board in each of these situations. The control imports only an ordinary
file.
"""

import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create

SECRET, GROUP = "fracture of the left tibia", '=m\u00e9dical, "A":closed '

fleet, other_fleet = Fleet(), Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
fleet.run_command("grant", "medic", GROUP, "--data-dir", medic.directory)
fleet.run_command("grant", "medic", "law", "--data-dir", medic.directory)
board = medic.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": GROUP})["id"]
medic.commit_operations(build_create(board, "p-1", {"diagnosis": SECRET}))
complete_meeting(medic, archive)
unmarked = json.dumps({"board": "Patients", "item": "p-1", "fields": {"diagnosis": SECRET}})
failures = []


def check_import(situation, node, text, *options, is_accepted=False, file_format="jsonl"):
    result = run_cli(node, "import", "-", "--format", file_format, *options, stdin=text)
    boards = node.send_request("GET", "/v1/boards?replicated_only=true")["boards"]
    is_published = any(SECRET in str(node.read_items(info["id"])) for info in boards if not info.get("access_group"))
    if is_published or (result.returncode == 0) != is_accepted:
        failures.append((situation, is_published, result.stderr))


check_import("an ordinary file", medic, json.dumps({"board": "Roads", "item": "r-1"}), is_accepted=True)
if not IS_CONTROL:
    check_import("no group in the file, and no grant", archive, unmarked)
    check_import("a confirmation", archive, '{"board":"Hoses","item":"h"}', "--unrestricted", is_accepted=True)
    check_import("a similar name", medic, unmarked.replace("Patients", "Pati\u00e9nts"))
    for file_format in ("csv", "jsonl"):
        export = run_cli(medic, "export", "Patients", "--format", file_format).stdout
        check_import("another group", medic, export, "--access-group", "law", file_format=file_format)
        stranger = other_fleet.add_node(f"stranger-{file_format}")
        check_import("another fleet", stranger, export, "--unrestricted", file_format=file_format)
        check_import("only the id", stranger, json.dumps({**json.loads(unmarked), "board_id": board}))
        other_fleet.run_command("grant", f"stranger-{file_format}", GROUP, "--data-dir", stranger.directory)
        ordinary = stranger.create_board("Patients")
        check_import("an ordinary board with the name", stranger, export, file_format=file_format)
        stranger.send_request("PATCH", f"/v1/boards/{ordinary}", {"name": "Visitors"})
        for _ in range(2):
            check_import("the grant", stranger, export, is_accepted=True, file_format=file_format)
        boards = stranger.send_request("GET", "/v1/boards")["boards"]
        groups = {info["name"]: info.get("access_group") for info in boards}
        if len(boards) != 2 or groups != {"Visitors": None, "Patients": GROUP}:
            failures.append(("the created boards", boards))
check_condition(not failures, f"wrong imports: {failures}")
