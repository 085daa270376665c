"""The faults of a campaign. One thread injects them, one at a time."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from client import Client
from fleet import RELEASE_0_4, ApiError, Fleet
from history import History

DAY_S = 86_400


def write_filler(path: Path) -> None:
    """Takes all free space of the file system."""
    with path.open("wb", buffering=0) as output, contextlib.suppress(OSError):
        for _ in range(os.statvfs(path).f_bavail):
            output.write(bytes(4_096))


class FaultInjector:
    def __init__(self, fleet: Fleet, history: History, clients: list[Client], seed: int) -> None:
        self.fleet = fleet
        self.history = history
        self.clients = clients
        self.generator = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.archive_loss_count = 0
        self.backups: dict[str, tuple[Path, set[str]]] = {}
        # The devices whose files are damaged at their upgrade.
        self.deferred_damage: set[Client] = set()

    def inject_fault(self, name: str, victims: list[Client]) -> None:
        """Faults of the disk hit one of `victims`, and the others any device."""
        disk_faults: dict[str, Callable[[Client], None]] = {
            "restore": self.restore_backup,
            "empty": self.empty_disk,
            "damage": self.damage_file,
            "fill": self.fill_disk,
        }
        other_faults: dict[str, Callable[[Client], None]] = {
            "restart": self.restart_node,
            "pause": self.pause_node,
            "clock": self.shift_clock,
            "compact": self.compact_history,
        }
        client = self.generator.choice(victims if name in disk_faults else self.clients)
        if name == "clock" and client.node.is_archive and client.records_ages:
            return
        is_outdated = self.fleet.upgrade_binary not in (None, client.node.binary)
        # Release 0.4 has known bugs in its recovery from both faults.
        if name in ("damage", "fill") and is_outdated and client.node.get_release() == RELEASE_0_4:
            if name == "damage":
                self.deferred_damage.add(client)
            return
        self.history.append("fault", client.node.name, name=name)
        (disk_faults | other_faults)[name](client)
        self.counts[name] += 1

    def restart_node(self, client: Client) -> None:
        client.node.stop(self.generator.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
        client.node.start()

    def upgrade_node(self, client: Client, binary: Path) -> None:
        """Kills the node. Half of the time, the new release is killed too, around its migration."""
        node = client.node
        self.history.append("upgrade", node.name)
        self.counts["upgrades"] += 1
        if client in self.deferred_damage:
            self.damage_file(client, binary)
            return
        node.stop()
        node.binary = binary
        if self.generator.random() < 0.5:
            with (
                node.log_path.open("ab") as log,
                subprocess.Popen(node.build_command(), stdout=subprocess.DEVNULL, stderr=log) as process,
            ):
                time.sleep(self.generator.uniform(0, 0.15))
                process.kill()
        node.start()

    def pause_node(self, client: Client) -> None:
        assert client.node.process
        client.node.process.send_signal(signal.SIGSTOP)
        time.sleep(self.generator.random())
        client.node.process.send_signal(signal.SIGCONT)

    def shift_clock(self, client: Client) -> None:
        client.node.set_clock(self.generator.choice([0, 8 * DAY_S, -DAY_S, 365 * DAY_S, -int(time.time())]))

    def compact_history(self, client: Client) -> None:
        try:
            client.node.compact()
        except ApiError as error:
            if not client.is_damaged and error.code not in client.refusal_codes:
                raise

    def restore_backup(self, client: Client) -> None:
        """Takes a backup if there is none, and otherwise restores it."""
        node = client.node
        with node.client_lock:
            if node.name in self.backups:
                path, client.replica_set = self.backups.pop(node.name)
                self.replace_disk(client, path, is_empty=False)
                shutil.rmtree(path)
                return
            path = self.fleet.directory / f"{node.name}.backup"
            node.stop()
            shutil.copytree(node.directory, path)
            node.start()
            self.backups[node.name] = path, set(client.replica_set)
            self.history.append("back_up", node.name)

    def empty_disk(self, client: Client) -> None:
        with client.node.client_lock:
            self.replace_disk(client, self.fleet.directory / f"{client.node.name}.empty", is_empty=True)
            if not client.node.is_archive:
                client.node.join_boards(*client.replica_set)

    def replace_disk(self, client: Client, path: Path, is_empty: bool) -> None:
        unarchived = client.list_unarchived()
        self.history.append(
            "restore", client.node.name, is_empty=is_empty, unarchived=unarchived, **client.describe_time()
        )
        self.archive_loss_count += client.node.is_archive
        client.node.replace_directory(path)
        client.restore_count += 1
        client.states.clear()
        client.cursor = None

    def damage_file(self, client: Client, next_binary: Path | None = None) -> None:
        node, generator = client.node, self.generator
        with node.client_lock:
            client.is_damaged = True
            client.refusal_codes |= {"board_joining"}
            # Request ids are stored in the damaged file, and the mirror has only the unarchived ones.
            client.states.clear()
            self.history.append("damage", node.name)
            node.stop(generator.choice([signal.SIGKILL, signal.SIGTERM]))
            self.fleet.record_damage(node)
            paths = [node.directory / "store" / name for name in ("store.db", "store.db-wal")]
            path = generator.choice([path for path in paths if path.exists() and path.stat().st_size])
            data = bytearray(path.read_bytes())
            if generator.random() < 0.25:
                del data[generator.randrange(len(data)) :]
            else:
                for _ in range(generator.choice([1, 4])):
                    data[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
            path.write_bytes(data)
            node.binary = next_binary or node.binary
            node.start()

    def fill_disk(self, client: Client) -> None:
        """Fills the device's own small file system, or frees it if it is filled."""
        filler = client.node.directory.parent / "filler"
        if filler.exists():
            filler.unlink()
        else:
            write_filler(filler)
