"""Expected: a commit is acknowledged only once the received data that it follows has a second copy, so the loss of the
database hides no acknowledged commit (S12, G5). 0.6.0 only logs that it can neither write nor sync the board mirror.
The control has no failing call.
"""

import os
import shutil
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_supply

# While TRIGGER_DIRECTORY has a file with the name of a call, that call fails for the board mirror and its replacement.
SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_failing(int descriptor, const char *call) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, "/tablet/board-mirror")) return 0;
    snprintf(path, sizeof path, "%s/%s", getenv("TRIGGER_DIRECTORY"), call);
    return !access(path, F_OK) && (errno = EIO);
}
ssize_t write(int descriptor, const void *buffer, size_t length) {
    return is_failing(descriptor, "write") ? -1 : syscall(SYS_write, descriptor, buffer, length);
}
int fsync(int descriptor) { return is_failing(descriptor, "sync") ? -1 : syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return is_failing(descriptor, "sync") ? -1 : syscall(SYS_fdatasync, descriptor); }
"""

for call in ("write", "sync"):
    fleet = Fleet()
    source_path, trigger_path = Path(fleet.directory, "failing_board_mirror.c"), Path(fleet.directory, call)
    source_path.write_text(SOURCE)
    with mock.patch.dict(os.environ, TRIGGER_DIRECTORY=fleet.directory, LD_PRELOAD=build_library(source_path)):
        tablet = fleet.add_node("tablet")
    mate = fleet.add_node("mate")
    board = mate.create_board()
    mate.commit_operations(build_supply(board))
    complete_join(tablet, mate, board)
    mate.commit_operations(build_draw(board, 3))
    if not IS_CONTROL:
        trigger_path.touch()
    complete_meeting(tablet, mate)
    for _ in range(0 if IS_CONTROL else 2):
        try:
            code = tablet.commit_operations(build_draw(board, 10), request_id="draw") and "acknowledged"
        except ApiError as error:
            code = error.code
        check_condition(code == "outcome_unknown", f"while each {call} of the board mirror fails, a commit is {code}")
    trigger_path.unlink(missing_ok=True)
    tablet.commit_operations(build_draw(board, 10), request_id="draw")
    tablet.kill()
    shutil.rmtree(tablet.directory + "/store")
    count = find_count(tablet.start(), board, "hose")
    check_condition(
        count == 27, f"after a failed {call} and the loss of the database the count is {count}, expected 27"
    )
    fleet.close()
