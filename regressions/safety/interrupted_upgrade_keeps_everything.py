"""Expected: a kill or a full disk at any file call of the first start after 0.6.0 or 0.7.0 loses nothing (O12, B1).
After each, that release shows the same or refuses the directory, and the next start of this release shows the same.
"""

import contextlib
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import support.fleet
from support.api import update_board
from support.case import BINARY, check_condition
from support.faults import build_library
from support.fleet import Fleet, Node
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_set, build_supply
from support.upgrades import use_binary_under_test, use_release_0_6, use_release_0_7

TIMEOUT_S = 600
STORE_FORMAT_VERSION = 8
LIBRARY = build_library(Path(__file__).parents[2] / "crates/ridgesync-cli/tests/cli/call_faults.c")


def observe_node(node):
    alerts = node.send_request("GET", "/v1/alerts")["alerts"]
    return (
        node.read_snapshot()["boards"],
        node.list_conflicts(),
        [(alert["id"], alert["text"], alert["is_acknowledged"]) for alert in alerts],
        node.send_request("GET", "/v1/requests?request_id=unsent"),
        node.get_status()["totals"]["damage_count"],
    )


def run_node(binary, directory, environment):
    """Starts and kills the node. Returns its error output if it does not start."""
    command = [binary, "node", "--data-dir", directory, "--no-discovery", "--listen", "127.0.0.1:0"]
    with open(directory + ".errors", "w+") as errors:
        with subprocess.Popen(
            [*command, "--api", "127.0.0.1:0"], stdout=subprocess.PIPE, stderr=errors, env=os.environ | environment
        ) as process:
            has_started = bool(process.stdout.readline())
            process.kill()
        return None if has_started else Path(errors.name).read_text()


def interrupt_upgrade(kind, call_number):
    """Returns the number of file calls, and a description of any failure."""
    directory = shutil.copytree(tablet.directory, f"{tablet.directory}-{kind}-{call_number}")
    count_path = Path(directory + ".count")
    count_path.touch()
    environment = {"LD_PRELOAD": LIBRARY, "FAULT_DIRECTORY": directory, "FAULT_COUNT_PATH": str(count_path)}
    run_node(BINARY, directory, environment | {"FAULT_KIND": kind, "FAULT_CALL": str(call_number)})
    refusal = run_node(released_binary, directory, {}) if call_number % 2 == 0 else None
    with contextlib.ExitStack() as stack:
        node = Node(fleet, "copy", directory).start()
        stack.callback(shutil.rmtree, directory)
        stack.callback(node.kill)
        actual = observe_node(node)
    is_refusal_clear = f"store format version {STORE_FORMAT_VERSION}," in refusal if refusal else call_number != 0
    failure = f"{kind} at call {call_number}: {released_binary} reports {refusal}, and the node shows {actual}"
    return count_path.stat().st_size, None if actual == expected and is_refusal_clear else failure


for use_release in (use_release_0_6, use_release_0_7):
    use_release()
    released_binary = support.fleet.BINARY
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board, closed_board = archive.create_board("open"), archive.create_board("closed")
    archive.commit_operations(build_supply(board), build_create(closed_board, "task"))
    received = archive.send_request("POST", "/v1/alerts", {"boards": [board], "text": "Wind shift"})["id"]
    tablet = add_holder(fleet, "tablet", archive, board)
    tablet.send_request("PATCH", "/v1/replica-set", {"join": [closed_board], "keep_closed": True})
    complete_meeting(tablet, archive)
    update_board(archive, closed_board, closed=True)
    tablet.commit_operations(build_set(closed_board, "task", status="late"), request_id="archived")
    complete_meeting(tablet, archive)
    tablet.kill(signal.SIGTERM)
    tablet.start()
    tablet.commit_operations(build_draw(board, 3), request_id="unsent")
    tablet.send_request("POST", f"/v1/alerts/{received}/ack")
    tablet.send_request("POST", "/v1/alerts", {"boards": [board], "text": "Evacuate"})
    expected = observe_node(tablet)
    assert expected[1], "no conflict is listed"
    for node in (tablet, archive):
        node.kill()

    use_binary_under_test()
    call_count, failure = interrupt_upgrade("Kill", 0)
    assert call_count > 50, f"the library has counted only {call_count} calls"
    faults = [(kind, number) for kind in ("Kill", "Full") for number in range(1, call_count + 1)]
    with ThreadPoolExecutor(4) as executor:
        failures = [failure, *(failure for _, failure in executor.map(lambda fault: interrupt_upgrade(*fault), faults))]
    failures = list(filter(None, failures))
    check_condition(not failures, f"{len(failures)} of {len(faults)} faults differ from {expected}: {failures[:2]}")
