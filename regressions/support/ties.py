"""Concurrent edits with equal stamps on restricted boards."""

import time

from support.api import send_query
from support.case import IS_CONTROL
from support.operations import build_create


def add_medics(fleet):
    """Starts two members of an access group. Returns them and two boards that both store, which the control does not
    restrict.
    """
    first, second = fleet.add_node("medic-1"), fleet.add_node("medic-2")
    fleet.run_command("grant", "medic-1", "medic-2", "medical", "--data-dir", first.directory)
    request = {"name": "Patients", **({} if IS_CONTROL else {"access_group": "medical"})}
    boards = [first.send_request("POST", "/v1/boards", request)["id"] for _ in range(2)]
    second.sync_with(first, join=boards)
    return first, second, boards


def create_tied_task(first, second, board, commit_edits, prepare_task=lambda item: None):
    """Creates tasks on `board` until `commit_edits(item)` has written two changes with equal stamps, and returns the id
    of that task. `prepare_task(item)` runs in an earlier second than the edits.
    """
    for item in map(str, range(10)):
        first.commit_operations(build_create(board, item))
        second.sync_with(first)
        prepare_task(item)
        time.sleep(2.05 - time.time() % 1)
        commit_edits(item)
        second.sync_with(first)
        changes = send_query(first, f"/v1/boards/{board}/item/history", id=item)["changes"]
        if changes[-2]["stamp"] == changes[-1]["stamp"]:
            return item
    raise AssertionError("no attempt has given equal stamps")
