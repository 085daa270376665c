"""An acknowledged commit is on the disk, whatever work the store defers."""

import re
import signal
import subprocess

from fleet import Fleet, require

from .support import (
    KIB,
    build_add,
    build_set,
    build_supply,
    generate_text,
    register_case,
    share_board,
)

# The write-ahead log is copied to the database from 4 MiB on, which takes about 50 such commits.
TEXT_LENGTH = 40 * KIB
TRACED_COMMIT_COUNT = 300
TRACE_PATTERN = re.compile(r"(\w+)\(\d+<[^>]*store\.db-wal>|(HTTP/1\.1 2)")


@register_case
def check_sync_before_acknowledgement(fleet: Fleet) -> None:
    """Each transaction is written to the write-ahead log and synced before its response."""
    node = fleet.add_node("tablet")
    board = share_board(node)
    node.stop()
    path = fleet.directory / "system-calls.txt"
    calls = "trace=write,writev,pwrite64,sendto,sendmsg,fsync,fdatasync"
    # With -D the node is the child process. With -z each line is printed when its call has succeeded.
    node.start("strace", "-D", "-f", "-y", "-z", "-s", "5000", "-e", calls, "-o", str(path))
    for index in range(TRACED_COMMIT_COUNT):
        node.commit(build_set(board, "task", text=f"marker-{index}.".ljust(KIB) * (1 + index % 60)))
    node.stop(signal.SIGTERM)
    index, state = 0, "not written"
    with path.open() as lines:
        for line in lines:
            match = TRACE_PATTERN.search(line)
            if not match:
                continue
            if match[2]:
                require(state == "synced", f"saved: transaction {index} is {state} at its acknowledgement")
                index, state = index + 1, "not written"
            elif state == "not written" and f"marker-{index}." in line:
                state = "not synced"
            elif state == "not synced" and match[1].endswith("sync"):
                state = "synced"
    require(index == TRACED_COMMIT_COUNT, f"the trace has {index} responses, expected {TRACED_COMMIT_COUNT}")


@register_case
def check_crashes_around_checkpoints(fleet: Fleet) -> None:
    """Each run is killed directly after an acknowledgement, at another length of the write-ahead log."""
    node = fleet.add_node("tablet")
    board = share_board(node)
    node.commit(build_supply(board))
    expected = 0
    for commit_count in range(20, 120, 3):
        for _ in range(commit_count):
            expected += 1
            node.commit(build_add(board), build_set(board, "task", text=generate_text(TEXT_LENGTH, expected)))
        node.restart()
        items = node.read_items(board)
        actual = items["supply"]["counters"]["count"]
        require(actual == expected, f"saved: the count is {actual}, expected {expected}")
        require(items["task"]["fields"]["text"] == generate_text(TEXT_LENGTH, expected), "saved: an old text")
        require(not node.get_status()["totals"]["damage_count"], "a crash damaged the store")


@register_case
def check_data_directory_protection(fleet: Fleet) -> None:
    """Files are private. A second node and two damaged copies of the identity are refused without effect.

    A start restores one damaged copy.
    """
    node = fleet.add_node("tablet")
    board = share_board(node)
    for path in (node.directory, *node.directory.rglob("*")):
        require(not path.stat().st_mode & 0o077, f"{path} has mode {path.stat().st_mode:o}")

    def require_refused_start(expected: str) -> None:
        result = subprocess.run(node.build_command(), capture_output=True, text=True, timeout=30, check=False)
        is_refused = result.returncode > 0 and expected in result.stderr
        require(
            is_refused,
            f"a start exited with {result.returncode} and {result.stderr!r}, expected {expected!r}",
        )

    require_refused_start("in use")
    node.stop()
    identity_path = node.directory / "identity.pem"
    identity = identity_path.read_bytes()
    paths = (identity_path, node.directory / "identity.pem.copy")
    for path in paths:
        path.write_bytes(identity[: len(identity) // 2])
        node.start()
        require("task" in node.read_items(board), f"saved: damage to {path.name} lost a transaction")
        node.stop()
        require(all(copy.read_bytes() == identity for copy in paths), f"a start did not restore {path.name}")
    for path in paths:
        path.write_bytes(identity[: len(identity) // 2])
    require_refused_start("identity.pem")
    identity_path.write_bytes(identity)
    node.start()
    require("task" in node.read_items(board), "saved: a refused start lost a transaction")
