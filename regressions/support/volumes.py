"""Small tmpfs volumes and other mounts in a private mount namespace.

Requires unprivileged user namespaces. The process must have only one thread at the time of a mount.
"""

import contextlib
import ctypes
import itertools
import os
import shutil
from pathlib import Path

from support.fleet import ApiError
from support.operations import build_large_task

CLONE_NEWNS, CLONE_NEWUSER, MS_BIND, MS_REMOUNT = 0x20000, 0x10000000, 0x1000, 0x20
LIBC = ctypes.CDLL(None, use_errno=True)


def mount_privately(source, target, file_system, flags, options):
    """Makes a mount that only this process and its later children see."""
    user_id, group_id = os.getuid(), os.getgid()
    assert LIBC.unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0, f"unshare: {os.strerror(ctypes.get_errno())}"
    for name, content in [
        ("setgroups", "deny"),
        ("uid_map", f"0 {user_id} 1"),
        ("gid_map", f"0 {group_id} 1"),
    ]:
        Path("/proc/self", name).write_text(content)
    result = LIBC.mount(os.fsencode(source), os.fsencode(target), file_system.encode(), flags, options.encode())
    assert result == 0, f"mount: {os.strerror(ctypes.get_errno())}"


def mount_small_disk(path, size_bytes):
    os.mkdir(path)
    mount_privately("tmpfs", path, "tmpfs", 0, f"size={size_bytes}")


def simulate_reboot() -> None:
    """Gives the nodes that start later an empty /dev/shm, as a reboot does."""
    mount_privately("tmpfs", "/dev/shm", "tmpfs", 0, "")


def mount_hosts_file(path, content):
    Path(path).write_text(content)
    mount_privately(path, "/etc/hosts", "", MS_BIND, "")


def fill_disk(path, free_bytes):
    """Creates the file `filler` in `path`, of such a size that `free_bytes` remain free."""
    with open(Path(path, "filler"), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - free_bytes)


def commit_until_full(node, board, prefix):
    """Creates tasks of 50 kB, whose ids start with `prefix`, until `node` refuses one for lack of space."""
    try:
        for index in itertools.count():
            node.commit_operations(build_large_task(board, f"{prefix}-{index}", 50_000))
    except ApiError as error:
        assert error.code == "storage_full", error


class Volume:
    """A new node whose data directory is a tmpfs of `size_mib`, which can be filled."""

    def __init__(self, fleet, name, size_mib, is_archive=False):
        self.path = Path(fleet.directory, name)
        mount_small_disk(self.path, size_mib << 20)
        self.node = fleet.add_node(name, is_archive=is_archive)

    def fill_space(self, free_bytes=0):
        with open(self.path / "filler", "ab", buffering=0) as file:
            with contextlib.suppress(OSError):
                while file.write(bytes(1 << 16)):
                    pass
            file.truncate(file.tell() - free_bytes)

    def free_space(self):
        (self.path / "filler").unlink()

    def shrink_filler(self, byte_count):
        os.truncate(self.path / "filler", (self.path / "filler").stat().st_size - byte_count)

    def resize(self, size_mib):
        result = LIBC.mount(None, os.fsencode(self.path), None, MS_REMOUNT, f"size={size_mib << 20}".encode())
        assert result == 0, f"remount: {os.strerror(ctypes.get_errno())}"
