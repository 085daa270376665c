"""Expected: one damaged file loses no acknowledged transaction (S12), and a repeated request counts once (A5).
0.5.0: a commit is acknowledged although no write to the mirror succeeds, so the loss of the database loses it.
"""

import os
import shutil
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import ApiError, Fleet
from support.meetings import sync_through
from support.operations import build_draw, build_supply

# While TRIGGER_PATH exists, each write to the mirror or to its replacement fails.
SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int descriptor, const void *buffer, size_t length) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_mirror = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/tablet/mirror");
    if (is_mirror && !access(getenv("TRIGGER_PATH"), F_OK)) return errno = EIO, -1;
    return syscall(SYS_write, descriptor, buffer, length);
}
"""

fleet = Fleet()
source_path, trigger_path = Path(fleet.directory, "failing_mirror.c"), Path(fleet.directory, "trigger")
source_path.write_text(SOURCE)
with mock.patch.dict(os.environ, TRIGGER_PATH=str(trigger_path), LD_PRELOAD=build_library(source_path)):
    tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
if not IS_CONTROL:
    trigger_path.touch()
for attempt_index in range(3):
    if attempt_index == 2:
        trigger_path.unlink()
    try:
        tablet.commit_operations(build_draw(board, 3), request_id="draw")
        break
    except ApiError as error:
        check_condition(error.code == "outcome_unknown" and attempt_index < 2, f"attempt {attempt_index}: {error}")
tablet.kill()
shutil.rmtree(tablet.directory + "/store")
archive = fleet.add_node("archive", is_archive=True)
sync_through(archive, tablet.start())
count = find_count(archive, board, "hose")
check_condition(count == 37, f"the draw was acknowledged, and the archive shows {count}, expected 37")
