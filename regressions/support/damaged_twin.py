"""A seeded history in which a stopped node loses part of one file, and must answer like an undamaged copy of itself."""

import os
import random
import shutil
import signal
import socket
from pathlib import Path

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.api import find_board_info, send_query, update_board
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame, flip_byte, get_log_path
from support.fleet import ApiError, Fleet, Node
from support.meetings import add_holder
from support.operations import build_create, build_draw, build_set, build_supply

# The files that are damaged in turn. The token and the address only let the test reach the node.
FILE_NAMES = ["store/store.db-wal", "store/store.db", "mirror", "store/store.db-wal", "board-mirror", "store/store.db"]
EXCLUDED_PREFIXES = ("api-", "quarantine")

# A write to a board that the node has left, or that is closed, or a repeat of a cancelled request.
REFUSAL_STATUSES = range(400, 500)

# Damage has to be found twice, and a rebuild ends the sessions.
MAX_ATTEMPT_COUNT = 6


class History:
    """Two archives, a tablet and its crew mate. `node` is the tablet or the first archive."""

    def __init__(self, seed, is_archive):
        self.seed, self.random, self.steps, self.request_ids = seed, random.Random(seed), [], []
        self.fleet = fleet = Fleet()
        self.archive, self.second_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "second"))
        self.boards = [self.archive.create_board(f"board-{index}") for index in range(5)]
        for board in self.boards:
            self.archive.commit_operations(build_supply(board), build_create(board, "task"))
        self.tablet, self.mate = (
            add_holder(fleet, name, self.archive, *self.boards[:2]) for name in ("tablet", "mate")
        )
        self.node = self.archive if is_archive else self.tablet
        self.kept_boards, self.revoked_spare = set(), None
        self.transaction_id = self.mate.commit_operations(build_draw(self.boards[0], 1))
        # Saved peers need an address that refuses connections, and that no other process can take.
        self.closed_socket = socket.socket()
        self.closed_socket.bind(("127.0.0.1", 0))

    def run_step(self, step):
        self.steps.append(step.__name__)
        try:
            step()
        except ApiError as error:
            if error.status not in REFUSAL_STATUSES:
                raise

    def run_random_steps(self, count):
        steps = 4 * [self.commit_draw] + 2 * [self.meet_archive, self.meet_mate, self.commit_on_mate]
        steps += [self.cancel_request, self.create_board, self.rename_board, self.send_alert, self.acknowledge_alerts]
        steps += [self.save_peer, self.revoke_spare, self.close_board]
        if not self.node.is_archive:
            steps += [self.join_kept_board, self.leave_board, self.follow_assignment]
        for _ in range(count):
            self.run_step(self.random.choice(steps))

    def create_request_id(self):
        self.request_ids.append(f"request-{len(self.request_ids)}")
        return self.request_ids[-1]

    def commit_draw(self, node=None):
        node, board, number = node or self.node, self.random.choice(self.boards[:3]), len(self.steps)
        keys = {"request_id": self.create_request_id()} if node is self.node else {}
        node.commit_operations(build_draw(board, number), build_set(board, "task", note=number), **keys)

    def commit_on_mate(self):
        self.commit_draw(self.mate)

    def meet_archive(self):
        meet_in_turn(self.archive, self.tablet, self.mate)

    def meet_mate(self):
        meet_in_turn(self.node, self.mate, relay=self.random.random() < 0.5)

    def cancel_request(self):
        self.node.send_request("POST", "/v1/requests/resolve", {"request_id": self.create_request_id()})

    def create_board(self):
        self.node.send_request("POST", "/v1/boards", {"name": "created", "request_id": self.create_request_id()})

    def rename_board(self):
        update_board(self.node, self.boards[1], name=f"name-{len(self.steps)}", request_id=self.create_request_id())

    def close_board(self):
        update_board(self.archive, self.random.choice(self.boards[3:]), closed=self.random.random() < 0.7)

    def send_alert(self):
        node = self.random.choice([self.node, self.mate, self.archive])
        board = self.random.choice(self.boards if node.is_archive else self.boards[:2])
        keys = {"request_id": self.create_request_id()} if node is self.node else {}
        send_alert(node, [board], f"alert-{len(self.steps)}", **keys)

    def acknowledge_alerts(self):
        for alert_id in list_alerts(self.tablet):
            acknowledge_alert(self.tablet, alert_id)

    def save_peer(self):
        address = f"127.0.0.1:{self.closed_socket.getsockname()[1]}"
        peer = {"address": address, "relay": self.random.random() < 0.5, "metered": self.random.random() < 0.5}
        self.node.send_request("PATCH", "/v1/peers", {"add": [peer], "save": True})

    def revoke_spare(self):
        if self.revoked_spare is None:
            self.revoked_spare = self.fleet.add_node("spare")
            self.fleet.run_command("revoke", "spare", "--yes", "--data-dir", self.node.directory)

    def join_kept_board(self):
        board = self.random.choice(self.boards[2:])
        self.node.send_request("PATCH", "/v1/replica-set", {"join": [board], "keep_closed": True})
        self.kept_boards.add(board)

    def leave_board(self):
        board = self.random.choice(self.boards[2:])
        self.node.change_replica_set(leave=[board])
        self.kept_boards.discard(board)

    def follow_assignment(self):
        self.node.send_request("PATCH", "/v1/assignments", {"follow": [self.random.choice(self.boards[:2])]})

    def restore_backup(self):
        """The node loses some archived transactions, which a mate that has them trimmed, or an archive, returns."""
        path, kept_boards = self.node.create_backup(), set(self.kept_boards)
        for step in (self.commit_draw, self.commit_draw):
            self.run_step(step)
        peer = self.second_archive if self.node.is_archive else self.archive
        meet_in_turn(peer, self.node, self.mate, relay=False)
        self.node.restore_backup(path)
        self.kept_boards = kept_boards
        meet_in_turn(peer if self.node.is_archive else self.mate, self.node, relay=False)

    def trim_mirror(self):
        path, board = Path(self.node.directory, "mirror"), self.boards[0]
        while path.stat().st_size < 17 << 20:
            self.node.commit_operations(*(build_set(board, "task", photo=letter * 50_000) for letter in 18 * "x"))
        self.node.commit_operations(build_set(board, "task", photo=None))
        meet_in_turn(self.archive, *2 * [self.tablet, self.second_archive])
        self.node.send_request("POST", "/v1/compact", {})
        assert path.stat().st_size < 16 << 20, "the mirror has not been trimmed"

    def damage_file(self, name, kinds):
        """Damages the file `name` of the stopped node, or any other one if `name` is None. Returns what it has done."""
        directory, choice = Path(self.node.directory), self.random.random()
        kind, fraction = self.random.choice(kinds), self.random.random()
        if name is None or not (directory / name).exists():
            names = sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())
            names = [name for name in names if name not in FILE_NAMES and not name.startswith(EXCLUDED_PREFIXES)]
            name = names[int(choice * len(names))]
        path = directory / name
        length = path.stat().st_size
        if IS_CONTROL:
            return "no damage"
        if kind == "remove" or length == 0:
            path.unlink()
        elif kind == "truncate":
            os.truncate(path, int(fraction * length))
        elif path == get_log_path(self.node) and count_log_frames(self.node):
            damage_log_frame(self.node, int(fraction * count_log_frames(self.node)))
        else:
            flip_byte(path, int(fraction * length))
        return f"{kind} {name} at {fraction:.3f} of {length} bytes"

    def compare_with_twin(self, name, kinds=("flip", "flip", "truncate", "remove")):
        node = self.node
        if node.is_archive:
            meet_in_turn(node, *2 * [self.mate, self.second_archive])
        node.kill(signal.SIGKILL if name == "store/store.db-wal" or self.random.random() < 0.5 else signal.SIGTERM)
        twin_directory = shutil.copytree(node.directory, f"{self.fleet.directory}/twin")
        twin = Node(self.fleet, "twin", twin_directory, is_archive=node.is_archive).start()
        expected, expected_boards = self.read_answers(twin), read_boards(twin)
        expected_holders = self.list_possible_holders(twin)
        twin.kill()
        shutil.rmtree(twin_directory)
        self.steps.append(self.damage_file(name, kinds))
        self.check_equal(self.read_answers(node.start()), expected)
        # An archive's second copy of the entries that it has received is on other devices.
        if node.is_archive:
            meet_in_turn(self.second_archive, node, node)
        self.check_equal(read_boards(node), expected_boards)
        self.check_equal(
            {"holders": self.list_possible_holders(node) & expected_holders}, {"holders": expected_holders}
        )

    def read_answers(self, node):
        status = send_read(node, "/v1/status")
        answers = {key: status[key] for key in ("device", "archive_disconnected_since_s")}
        answers |= {request_id: find_outcome(node, request_id) for request_id in self.request_ids}
        answers |= {"peers": send_read(node, "/v1/peers"), **index_by_id(send_read(node, "/v1/alerts")["alerts"])}
        if node.is_archive:
            answers["devices"] = send_read(node, "/v1/devices")
        else:
            answers["assignments"] = send_read(node, "/v1/assignments")
        answers["meets_spare"] = self.revoked_spare and is_meeting_complete(node, self.revoked_spare)
        return answers

    def list_possible_holders(self, node):
        if not node.is_archive:
            return set()
        holders = send_read(node, f"/v1/transactions/{self.transaction_id}/holders")
        return {*holders["shown"], *holders["unconfirmed"], holders["is_complete"]}

    def check_equal(self, actual, expected):
        differences = {key: (actual.get(key), value) for key, value in expected.items() if actual.get(key) != value}
        message = f"seed {self.seed}: the node and its twin answer {differences}, after {self.steps}"
        if differences:
            print(message)
        check_condition(not differences, message)

    def check_later_behavior(self):
        """All devices converge, and the tablet keeps the closed boards that it was told to keep."""
        nodes = (self.tablet, self.mate, self.second_archive)
        meet_in_turn(self.archive, *2 * nodes)
        for board in self.boards[2:]:
            update_board(self.archive, board, closed=False)
        meet_in_turn(self.archive, *2 * nodes)
        for board in self.boards[2:]:
            update_board(self.archive, board, closed=True)
        meet_in_turn(self.archive, *2 * nodes)
        states = {board: find_board_info(self.tablet, board)["state"] for board in self.kept_boards}
        self.check_equal(states, dict.fromkeys(self.kept_boards, "active"))
        for node in nodes:
            items = [{board: other.read_items(board) for board in self.boards[:2]} for other in (node, self.archive)]
            self.check_equal(*items)


def meet_in_turn(hub, *nodes, **options):
    """A meeting that is the first to find the damage ends incomplete, so it is repeated."""
    for node in nodes:
        is_complete = any(node.sync_with(hub, **options)["complete"] for _ in range(MAX_ATTEMPT_COUNT))
        assert is_complete, f"no meeting of {node.name} and {hub.name} is complete"


def send_read(node, path, **parameters):
    """A read that is the first to find the damage can fail with a 5xx status, and starts the recovery."""
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            return send_query(node, path, **parameters)
        except ApiError as error:
            if error.status < 500:
                raise
            node.change_replica_set()
    return send_query(node, path, **parameters)


def index_by_id(alerts):
    """`is_archived` is false while that is unknown, so only a true one on the node must be true on its twin.

    The acknowledgements of other devices' alerts return like received entries, so `read_boards` has them.
    """
    unknown = {"acknowledged_by": None, "acknowledged_by_devices": None}
    alerts = [alert | ({} if alert["is_own"] else unknown) for alert in alerts]
    values = {f"{alert['id']}.{key}": value for alert in alerts for key, value in alert.items()}
    values = {key: value for key, value in values.items() if not (key.endswith("is_archived") and value)}
    return {"alerts": [alert["id"] for alert in alerts], **values}


def is_meeting_complete(node, peer):
    try:
        return node.sync_with(peer)["complete"]
    except ApiError:
        return False


def find_outcome(node, request_id):
    try:
        return send_read(node, "/v1/requests", request_id=request_id)
    except ApiError as error:
        return error.code


def read_boards(node):
    """What `node` shows. The age of a board may become unknown, so it is left out."""
    listed = send_read(node, "/v1/boards", replicated_only="true")["boards"]
    return {
        "list": {board["id"]: (board["name"], board["state"], board["closed"]) for board in listed},
        "items": node.read_snapshot()["boards"],
        "acknowledged_by": {alert_id: alert["acknowledged_by"] for alert_id, alert in list_alerts(node).items()},
        "conflicts": send_read(node, "/v1/conflicts")["conflicts"],
    }


def check_damaged_twin(seed, is_archive):
    """Damages each of `FILE_NAMES` and two other files in turn. Each damage follows the recovery from the last."""
    history = History(seed, is_archive)
    names = history.random.sample([*FILE_NAMES, None, None], len(FILE_NAMES) + 2)
    trim_index = history.random.randrange(len(names))
    for index, name in enumerate(names):
        history.run_random_steps(history.random.randint(2, 8))
        if index == trim_index:
            history.run_step(history.trim_mirror)
        if history.random.random() < 0.3:
            history.run_step(history.restore_backup)
        history.run_random_steps(history.random.randint(1, 4))
        history.compare_with_twin(name)
        # A meeting follows the verification of the mirror. Nothing verifies the database, so it is replaced before
        # another file is damaged.
        history.run_step(history.meet_mate)
        if name == "store/store.db":
            history.run_random_steps(2)
            history.compare_with_twin(name, ["remove"])
    history.check_later_behavior()
    history.closed_socket.close()
    history.fleet.close()


def check_damaged_twins(default_seeds, is_archive):
    for seeds in os.environ.get("TWIN_SEEDS", default_seeds).split(","):
        for seed in range(*map(int, seeds.split(".."))):
            check_damaged_twin(seed, is_archive)
