#!/usr/bin/env python3
"""Records attachments, grants, assignments and bundle files, for tests/node/released_features.rs.

The binary must be release 0.7.0 or a later one. `expected.json` has what it shows when it opens the
directories, after each import of a bundle, and after convergence.
"""

import http.client
import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from cases.support import build_create, build_set, generate_text
from fleet import Fleet, Node, require
from record_fixture import add_tablet, build_add, build_parser, record_fixture, restart_node, send_alert

PASSPHRASE = "throwaway test passphrase"
# Each bundle file, its importer, and whether it has `PASSPHRASE`.
BUNDLES = [
    ("plain.bundle", "archive", False),
    ("encrypted.bundle", "archive", True),
    ("boards.bundle", "joiner", False),
]


def run_command(node: Node, *arguments: str) -> str:
    command = [str(node.binary), *arguments, "--data-dir", str(node.directory)]
    return subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True)


def build_passphrase_options(node: Node, is_encrypted: bool) -> list[str]:
    path = node.directory.parent / "passphrase"
    path.write_text(PASSPHRASE)
    return ["--passphrase-file", str(path)] * is_encrypted


def get_bundle_path(node: Node, name: str) -> Path:
    """It is in the fleet's directory, which the fixture includes."""
    return node.directory.parent / "fleet" / name


class FeatureHistory:
    def __init__(self) -> None:
        # The content of each attachment, by hash.
        self.attachments: dict[str, str] = {}

    def attach_file(self, node: Node, board: str, item: str) -> None:
        content = f"{item}: {generate_text(600, len(self.attachments))}"
        assert node.api_address
        connection = http.client.HTTPConnection(*node.api_address)
        connection.request("POST", "/v1/blobs", content.encode(), {"Authorization": f"Bearer {node.token}"})
        reference = json.loads(connection.getresponse().read())
        connection.close()
        self.attachments[reference["blob"]] = content
        node.commit(build_create(board, item, photo=reference))

    def write_bundle(self, fleet: Fleet, archive: Node, board: str, name: str, is_encrypted: bool) -> None:
        """The author is lost, so the file has the only copy of its transactions, alert and attachment."""
        author = add_tablet(fleet, f"{name}-author", archive, [board])
        self.attach_file(author, board, f"{name}-photo")
        author.commit(build_create(board, f"{name}-task", title=name), build_add(board, "hose", -2))
        send_alert(author, board, f"Alert in the {name} bundle")
        path = get_bundle_path(author, f"{name}.bundle")
        run_command(author, "bundle", "export", str(path), *build_passphrase_options(author, is_encrypted))
        author.stop()

    def write_fleet(self, fleet: Fleet) -> None:
        archive = fleet.add_node("archive", is_archive=True)
        names = ["Crew", "North", "South", "East"]
        crew, north, south, east = (
            archive.call("POST", "/v1/boards", {"name": name})["id"] for name in names
        )
        for board in (north, south, east):
            archive.commit(build_create(board, f"task-{board}", title="Cut line"))
        archive.commit(build_create(north, "hose") | {"counters": {"count": 40}})
        archive.call("PATCH", f"/v1/boards/{crew}/assignment", {"boards": [north, south]})
        medic, second_medic, withdrawn, photographer = (
            add_tablet(fleet, name, archive, [north])
            for name in ("medic", "second-medic", "withdrawn", "photographer")
        )
        archive_option = ["--data-dir", str(archive.directory)]
        fleet.run_command(
            "grant", "archive", "medic", "second-medic", "withdrawn", "medical", *archive_option
        )
        medic.sync(archive)
        patients = medic.call("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
        medic.commit(build_create(patients, "first", injury="Under the first key"))
        medic.sync(archive)
        for node in (second_medic, withdrawn):
            node.join_boards(patients)
            node.sync(archive)
        fleet.run_command("withdraw", "withdrawn", "medical", *archive_option)
        self.attach_file(photographer, north, "archived-photo")
        follower = fleet.add_node("follower")
        follower.call("PATCH", "/v1/assignments", {"follow": [crew]})
        for node in (photographer, medic, second_medic, withdrawn, follower, follower):
            node.sync(archive)
        require(follower.read_items(south), "the follower has not joined its assignment")
        relay, gateway = add_tablet(fleet, "relay", archive, []), add_tablet(fleet, "gateway", archive, [])
        for peer in (photographer, archive):
            gateway.sync(peer)
        joiner = fleet.add_node("joiner")
        joiner.join_boards(north, east)
        boards_path = str(get_bundle_path(archive, "boards.bundle"))
        run_command(archive, "bundle", "export", boards_path, "--board", north, "--board", east)
        for name, is_encrypted in (("plain", False), ("encrypted", True)):
            self.write_bundle(fleet, archive, north, name, is_encrypted)
        for node in (archive, medic, follower, photographer, relay, gateway):
            restart_node(node, signal.SIGTERM)

        # No save point has the events from here on. `relay` and `gateway` each get an only copy.
        for carrier in (relay, gateway):
            lost = add_tablet(fleet, f"{carrier.name}-author", archive, [north])
            lost.commit(build_create(north, f"carried-by-{carrier.name}", title="Its author is lost"))
            lost.sync(carrier)
            lost.stop()
        medic.commit(build_create(patients, "second", injury="Unsent, under the second key"))
        send_alert(medic, patients, "Helicopter needed")
        self.attach_file(photographer, north, "unsent-photo")
        follower.commit(build_set(south, f"task-{south}", status="Unsent when the board is unassigned"))
        archive.call("PATCH", f"/v1/boards/{crew}/assignment", {"add": [east], "remove": [south]})

    def observe_node(self, node: Node) -> dict[str, Any]:
        def is_stored(blob: str) -> bool:
            status = node.call("GET", f"/v1/blobs/{blob}/status")
            return bool(status["received_bytes"] == status["size"])

        return {
            "items": node.call("POST", "/v1/read", {})["boards"],
            "alert_texts": sorted(alert["text"] for alert in node.call("GET", "/v1/alerts")["alerts"]),
            "access_groups": node.call("GET", "/v1/access-groups")["access_groups"],
            "assignments": node.call("GET", "/v1/assignments"),
            "attachments": {blob: content for blob, content in self.attachments.items() if is_stored(blob)},
        }

    def observe_fleet(self, nodes: dict[str, Node]) -> dict[str, Any]:
        devices, archive = {name: self.observe_node(node) for name, node in nodes.items()}, nodes["archive"]
        imports = []
        for file, name, is_encrypted in BUNDLES:
            node, before = nodes[name], self.observe_node(nodes[name])
            options = build_passphrase_options(node, is_encrypted)
            run_command(node, "bundle", "import", str(get_bundle_path(node, file)), *options)
            shown = self.observe_node(node)
            require(shown["items"] != before["items"], f"{name} shows nothing new after importing {file}")
            passphrase = PASSPHRASE if is_encrypted else None
            imports.append({"file": file, "importer": name, "passphrase": passphrase, "shown": shown})
        for tablet in [node for node in nodes.values() if node is not archive] * 3:
            tablet.sync(archive)
        converged = {name: self.observe_node(node) for name, node in nodes.items()}
        require(converged["archive"]["attachments"] == self.attachments, "the archive lacks an attachment")
        for item in ("carried-by-relay", "carried-by-gateway", "plain-task", "encrypted-task", "second"):
            boards = converged["archive"]["items"].values()
            require(any(item in board["items"] for board in boards), f"the archive lacks the item {item}")
        return {"devices": devices, "imports": imports, "converged": converged}


if __name__ == "__main__":
    arguments, history = build_parser(__doc__).parse_args(), FeatureHistory()
    record_fixture(arguments.binary, arguments.output, history.write_fleet, history.observe_fleet)
