"""A lasting bad sector in a file of a killed tablet's store."""

import os
import signal
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.faults import build_library
from support.fleet import Fleet
from support.operations import build_draw, build_supply

# Reads of the byte BAD_OFFSET of the inode BAD_INODE fail with EIO until it is overwritten.
SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_overwritten;
static int has_bad_sector(int descriptor, off64_t offset, size_t length) {
    struct stat status;
    off64_t bad_offset = atoll(getenv("BAD_OFFSET"));
    if (is_overwritten || fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
    if (status.st_ino != strtoull(getenv("BAD_INODE"), 0, 10) || status.st_size <= bad_offset) return 0;
    if (offset < 0) offset = lseek64(descriptor, 0, SEEK_CUR);
    return offset <= bad_offset && bad_offset < offset + length;
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (has_bad_sector(descriptor, offset, length)) return errno = EIO, -1;
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
ssize_t read(int descriptor, void *buffer, size_t length) {
    return has_bad_sector(descriptor, -1, length) ? (errno = EIO, -1) : syscall(SYS_read, descriptor, buffer, length);
}
ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    is_overwritten |= has_bad_sector(descriptor, offset, length);
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
"""


def read_count_with_bad_sector(file_name, relative_offset):
    """Commits the count 30, and reads it after up to 3 starts. `relative_offset` is a fraction of the file's size."""
    fleet = Fleet()
    source_path = Path(fleet.directory, "bad_sector.c")
    source_path.write_text(SOURCE)
    tablet = fleet.add_node("tablet")
    board = tablet.create_board()
    tablet.commit_operations(build_supply(board))
    tablet.kill(signal.SIGTERM)
    tablet.start()
    for _ in range(10):
        tablet.commit_operations(build_draw(board, 1))
    tablet.kill()
    path = Path(tablet.directory, "store", file_name)
    os.link(path, tablet.directory + ".link")  # Keeps the inode number from being reused.
    fault = {"BAD_INODE": str(path.stat().st_ino), "BAD_OFFSET": str(int(path.stat().st_size * relative_offset))}
    with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
        for _ in range(3):
            try:
                return find_count(tablet.start(), board, "hose")
            except ValueError:
                tablet.kill()
    return "no start"
