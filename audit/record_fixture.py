#!/usr/bin/env python3
"""Records the data directories that a released binary writes, for tests/node/released_formats.rs.

The output is a compressed tar file of a fleet, with throwaway keys, and of `expected.json`: what the
same binary shows when it opens those directories, after some meetings, and after convergence.
"""

import argparse
import json
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cases.notices import lose_transaction
from cases.support import back_up_node, build_create, build_set, generate_text
from faults import DAY_S
from fleet import Fleet, Node, require

STATUS_KEYS = ["held_back_count", "needs_snapshots", "unforwarded_count", "unarchived_count", "repair_count"]
# After each of these meetings, the dialer shows data that the listener stores and does not show.
MEETINGS = [
    ("held-back", "relay"),
    ("joiner", "leaver"),
    ("joiner", "gateway"),
    ("staged", "archive"),
    ("retry-holder", "retry-relay"),
]
# No test can bind this privileged port, so a saved peer with it is never reached.
UNREACHABLE_ADDRESS = "127.0.0.1:1"
# It cuts the state transfer near its middle.
TRANSFER_BYTE_LIMIT = 60_000


def build_move(board: str, item: str, destination: str) -> dict[str, Any]:
    return {"op": "move", "board": board, "item": item, "to": destination}


def build_add(board: str, item: str, delta: int, counter: str = "count") -> dict[str, Any]:
    return {"op": "add", "board": board, "item": item, "counter": counter, "delta": delta}


def build_delete(board: str, item: str) -> dict[str, Any]:
    return {"op": "delete", "board": board, "item": item}


def restart_node(node: Node, signal_number: int) -> None:
    node.stop(signal_number)
    node.start()


def add_tablet(fleet: Fleet, name: str, archive: Node, boards: list[str], *options: str) -> Node:
    tablet = fleet.add_node(name, *options)
    tablet.join_boards(*boards)
    tablet.sync(archive)
    return tablet


def write_items(dispatcher: Node, boards: list[str]) -> None:
    """Every value type and operation, and enough bytes to fill blocks of the log."""
    north, south, _, supplies, _ = boards
    values = {"title": "Cut line é火", "empty": "", "crew": 7, "low": -(2**53), "acres": 2.5, "open": True}
    for index in range(24):
        dispatcher.commit(build_create(north, f"task-{index}", **values, note=generate_text(40, index)))
    dispatcher.commit(build_set(north, "task-0", report="Spot fire east of the ridge. " * 1_200))
    for item, count in (("hose", 40), ("fuel", 2), ("water", 2**62)):
        dispatcher.commit(build_create(supplies, item, title=item) | {"counters": {"count": count}})
    dispatcher.commit(
        build_move(north, "task-1", south), build_add(supplies, "hose", -3), request_id="archived"
    )
    dispatcher.commit(build_set(north, "task-2", crew=None), build_add(supplies, "hose", 5, "ordered"))
    dispatcher.commit(build_delete(north, "task-3"), build_delete(north, "task-4"))
    dispatcher.commit(build_create(north, "task-4", title="Second incarnation"))


def write_conflicts(left: Node, right: Node, boards: list[str], first_index: int) -> None:
    """Every pair of concurrent operations that has a documented outcome."""
    north, south, east, supplies, _ = boards
    tasks = [f"task-{first_index + offset}" for offset in range(5)]
    twice_created = build_create(supplies, f"pump-{first_index}")
    left.commit(build_move(north, tasks[0], south), build_add(supplies, "fuel", -2))
    right.commit(build_move(north, tasks[0], east), build_add(supplies, "fuel", -2))
    left.commit(build_move(north, tasks[1], south), build_move(north, tasks[2], east))
    right.commit(build_set(north, tasks[1], status="edited"), build_delete(north, tasks[2]))
    left.commit(build_delete(north, tasks[3]), build_set(north, tasks[4], status="left"))
    right.commit(build_set(north, tasks[3], status="edited"), build_set(north, tasks[4], status="right"))
    left.commit(twice_created | {"fields": {"left": 1}, "counters": {"count": 1}})
    right.commit(twice_created | {"fields": {"right": 2}, "counters": {"count": 2}})


def write_duplicate_id(dispatcher: Node, archive: Node, boards: list[str]) -> None:
    north, south, *_ = boards
    archive.commit(build_create(north, "twin", title="First"))
    dispatcher.commit(build_create(south, "twin", title="Second"))
    dispatcher.commit(build_move(south, "twin", north))
    dispatcher.sync(archive)
    require(any(item.startswith("twin~") for item in dispatcher.read_items(north)), "no id has a suffix")


def accept_conflicts(dispatcher: Node, boards: list[str]) -> None:
    """Accepts a superseded move and two overdrawn supplies, of which `fuel` changes again later."""
    dispatcher.commit(build_add(boards[3], "hose", -50))
    conflicts = dispatcher.call("GET", "/v1/conflicts")["conflicts"]
    ids = [conflict["id"] for conflict in conflicts if conflict["type"] != "duplicate_id"]
    require(len(ids) == 3, f"expected 3 conflicts to accept in {conflicts}")
    dispatcher.call("POST", "/v1/conflicts/accept", {"conflicts": ids})


def write_board_updates(fleet: Fleet, archive: Node) -> None:
    """A kept closed board with a concurrent edit, a reopened one, and an expired delete on that."""
    closer = fleet.add_node("closer")
    closer.set_clock(-8 * DAY_S)
    closed, reopened = closer.create_board(), closer.create_board()
    closer.commit(build_create(closed, "mop-up"), build_create(reopened, "expired", title="Deleted long ago"))
    closer.commit(build_delete(reopened, "expired"))
    closer.set_clock(0)
    closer.sync(archive)
    archive.compact()
    require(archive.get_status()["unforwarded_count"], "the archive has expired no delete")
    archive.commit(build_set(closed, "mop-up", status="Edited after the close"))
    for board, is_closed in ((closed, True), (reopened, True), (reopened, False)):
        closer.call("PATCH", f"/v1/boards/{board}", {"closed": is_closed})
    closer.sync(archive)
    keeper = fleet.add_node("keeper")
    keeper.call("PATCH", "/v1/replica-set", {"join": [closed], "keep_closed": True})
    keeper.sync(archive)


def write_coalesced_step(author: Node, archive: Node, receiver: Node, boards: list[str]) -> None:
    north, south, _, supplies, _ = boards
    cursor = receiver.call("POST", "/v1/read", {})["cursor"]
    for index in range(260):
        restart_node(author, signal.SIGKILL)
        author.commit(build_set(north, "task-20", shift=index))
        author.commit(build_create(south, f"shift-{index}", note=generate_text(800, index)))
        for _ in range(15):
            author.commit(build_add(supplies, "water", -1))
    author.sync(archive)
    receiver.sync(archive, relay=False)
    events = receiver.list_changes(cursor)
    require(any(event["replaced_boards"] for event in events), "the catch-up was not coalesced")


def write_void_retries(fleet: Fleet, archive: Node) -> None:
    """One retry is void everywhere. `retry-holder` needs its base snapshot to exclude another."""
    board = archive.create_board()
    archive.commit(build_create(board, "pump", status="new") | {"counters": {"count": 100}})
    restored = add_tablet(fleet, "restored", archive, [board])

    def repeat_request(request_id: str, amount: int, receiver: Node) -> None:
        operations = build_set(board, "pump", status=request_id), build_add(board, "pump", -amount)
        backup = back_up_node(restored)
        restored.commit(*operations, request_id=request_id)
        restored.commit(build_set(board, "pump", status=f"after {request_id}"))
        receiver.sync(restored)
        restored.replace_directory(backup)
        shutil.rmtree(backup)
        # Concurrent writes are ordered by whole seconds.
        time.sleep(1.1)
        restored.commit(*operations, request_id=request_id)

    repeat_request("first", 1, archive)
    for _ in range(2):
        restored.sync(archive)
    require(archive.read_items(board)["pump"]["counters"]["count"] == 99, "the retry is not void")
    holder, relay = fleet.add_node("retry-holder"), fleet.add_node("retry-relay")
    holder.join_boards(board)
    for node in (holder, relay):
        node.sync(archive, relay=False)
    restored.compact()
    repeat_request("second", 10, relay)
    holder.sync(restored, relay=False)
    restart_node(holder, signal.SIGTERM)
    for _ in range(2):
        relay.sync(restored)


def send_alert(node: Node, board: str, text: str) -> str:
    return str(node.call("POST", "/v1/alerts", {"boards": [board], "text": text, "request_id": text})["id"])


def write_history(fleet: Fleet) -> None:
    _, archive, rebased, stale = lose_transaction(fleet)
    stale.sync(rebased)
    fleet.run_command("revoke", "author", "--yes", "--data-dir", str(archive.directory))
    dispatcher = add_tablet(fleet, "dispatcher", archive, [])
    names = ["North", "South", "East", "Supplies", "Camp"]
    boards = [dispatcher.call("POST", "/v1/boards", {"name": name})["id"] for name in names]
    north, south, east, supplies, camp = boards
    write_items(dispatcher, boards)
    write_board_updates(fleet, archive)
    dispatcher.sync(archive)
    write_duplicate_id(dispatcher, archive, boards)
    write_void_retries(fleet, archive)
    archived_alerts = [send_alert(dispatcher, north, text) for text in ("Wind shift", "Road closed")]
    dispatcher.sync(archive)
    crew, relay = add_tablet(fleet, "crew", archive, boards), add_tablet(fleet, "relay", archive, [])
    coalesced, staged = (
        add_tablet(fleet, name, archive, [north, south, supplies]) for name in ("coalesced", "staged")
    )
    held_back = add_tablet(fleet, "held-back", archive, [east, camp])
    scoped = add_tablet(fleet, "scoped", archive, [south, camp], "--relay-budget", "0")
    bystander, leaver = (add_tablet(fleet, name, archive, [north]) for name in ("bystander", "leaver"))

    crew.call("POST", f"/v1/alerts/{archived_alerts[0]}/ack")
    crew.call(
        "PATCH", "/v1/peers", {"add": [{"address": UNREACHABLE_ADDRESS, "metered": True}], "save": True}
    )
    write_conflicts(dispatcher, crew, boards, 5)
    for node in (dispatcher, crew, dispatcher):
        node.sync(archive)
    write_coalesced_step(crew, archive, coalesced, boards)
    result = staged.meet(archive, relay=False, round_trip_s=0.11, byte_limit=TRANSFER_BYTE_LIMIT)
    require(not result["complete"], "the state transfer was not cut")
    accept_conflicts(dispatcher, boards)
    dispatcher.call("PATCH", f"/v1/boards/{south}", {"name": "South ridge"})
    for node in (dispatcher, relay, scoped, bystander, leaver):
        node.sync(archive, relay=node is not scoped)
    for node in (crew, bystander, leaver):
        node.compact()
    joiner = add_tablet(fleet, "joiner", archive, [], "--relay-budget", "0")
    gateway = add_tablet(fleet, "gateway", archive, [])
    for peer in (dispatcher, archive):
        gateway.sync(peer)
    for node in (archive, crew, relay):
        restart_node(node, signal.SIGTERM)

    # No archive has the transactions from here on, and no save point has their events.
    scoped.commit(build_create(camp, "briefing", title="Follows the archived conflicts"))
    held_back.sync(scoped)
    require(held_back.get_status()["held_back_count"], "no transaction is held back")
    write_conflicts(dispatcher, crew, boards, 10)
    for node, peer in ((bystander, dispatcher), (relay, crew), (bystander, relay)):
        node.sync(peer)
    left_board = leaver.create_board()
    leaver.commit(build_create(left_board, "only-copy", title="On a board without holders"))
    leaver.call("PATCH", "/v1/replica-set", {"leave": [left_board]})
    joiner.join_boards(left_board)
    joiner.sync(relay)
    joiner.join_boards(east)
    relay.sync(dispatcher)
    write_conflicts(dispatcher, crew, boards, 15)
    dispatcher.commit(build_add(supplies, "hose", -1), request_id="unforwarded")
    dispatcher.call("PATCH", f"/v1/boards/{east}", {"name": "East flank"})
    send_alert(dispatcher, north, "Evacuate")
    send_alert(crew, south, "Spot fire")
    crew.call("POST", f"/v1/alerts/{archived_alerts[1]}/ack")
    archive.commit(build_set(north, "task-21", status="Edited at the archive"))


def observe_node(node: Node) -> dict[str, Any]:
    status = node.get_status()
    return {
        "boards": node.call("GET", "/v1/boards")["boards"],
        "items": node.call("POST", "/v1/read", {})["boards"],
        "conflicts": node.call("GET", "/v1/conflicts")["conflicts"],
        "alerts": node.call("GET", "/v1/alerts")["alerts"],
        "saved_peers": node.call("GET", "/v1/peers").get("saved", []),
        "status": {key: status[key] for key in STATUS_KEYS},
    }


def record_answers(nodes: dict[str, Node], pairs: list[tuple[str, str]]) -> dict[str, Any]:
    """What `nodes` show now, after each meeting of `pairs`, and after convergence."""
    devices = {name: observe_node(node) for name, node in nodes.items()}
    any_operation = build_delete(devices["dispatcher"]["boards"][0]["id"], "absent")
    request_ids = {
        key: nodes["dispatcher"].commit(any_operation, request_id=key) for key in ("archived", "unforwarded")
    }
    meetings = []
    for dialer, listener in pairs:
        before = observe_node(nodes[dialer])["items"]
        nodes[dialer].sync(nodes[listener])
        items = observe_node(nodes[dialer])["items"]
        require(items != before, f"{dialer} shows nothing new after meeting {listener}")
        meetings.append({"dialer": dialer, "listener": listener, "items": items})
    archive = nodes["archive"]
    for tablet in [node for node in nodes.values() if node is not archive] * 3:
        tablet.sync(archive)
    converged = observe_node(archive)
    return {
        "devices": devices,
        "request_ids": request_ids,
        "meetings": meetings,
        "converged": converged["items"],
        "converged_listings": {key: converged[key] for key in ("boards", "conflicts", "alerts")},
    }


def compute_expected(nodes: dict[str, Node]) -> dict[str, Any]:
    expected = record_answers(nodes, MEETINGS)
    path_counts = nodes["archive"].get_status()["totals"]["path_counts"]
    require(path_counts["transfer_resumed"], "no transfer was staged")
    return expected


def copy_fleet(fleet: Fleet, nodes: dict[str, Node], target: Path) -> None:
    for name in ("fleet", *nodes):
        shutil.copytree(fleet.directory / name, target / name)


def record_fixture(
    binary: Path,
    output: Path,
    write_fleet: Callable[[Fleet], None],
    observe_fleet: Callable[[dict[str, Node]], dict[str, Any]],
) -> None:
    with tempfile.TemporaryDirectory() as work_directory, tempfile.TemporaryDirectory() as content_directory:
        fleet, content = Fleet(binary.resolve(), Path(work_directory)), Path(content_directory)
        try:
            write_fleet(fleet)
            nodes = {node.name: node for node in fleet.nodes if node.process}
            for variant, signal_number in (("killed", signal.SIGKILL), ("stopped", signal.SIGTERM)):
                for node in nodes.values():
                    node.stop(signal_number)
                copy_fleet(fleet, nodes, content / variant)
                for node in nodes.values():
                    node.start()
            expected = observe_fleet(nodes) | {"recorded_at_s": int(time.time())}
        finally:
            fleet.close()
        (content / "expected.json").write_text(json.dumps(expected))
        options = ["--owner=0", "--group=0", "--sort=name", "-I", "zstd -19 --long=27"]
        subprocess.run(["tar", *options, "-cf", output.resolve(), "."], cwd=content, check=True)


def build_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True, help="the .tar.zst file to write")
    return parser


if __name__ == "__main__":
    arguments = build_parser(__doc__).parse_args()
    record_fixture(arguments.binary, arguments.output, write_history, compute_expected)
