"""Devices whose disk was damaged, restored or emptied."""

import signal
from functools import partial

from fleet import Fleet, require

from .support import (
    back_up_node,
    build_create,
    register_case,
    require_equal_boards,
    require_error,
    share_board,
)


@register_case
def check_states_after_rebuild(fleet: Fleet) -> None:
    """A transaction that no peer has is `saved`, also after a rebuild."""
    tablet = fleet.add_node("tablet")
    operation = build_create(tablet.create_board(), "task")
    transaction_id = tablet.commit(operation, request_id="request")
    tablet.stop(signal.SIGTERM)
    (tablet.directory / "store" / "store.db").write_bytes(b"damaged")
    tablet.start()
    require(tablet.commit(operation, request_id="request") == transaction_id, "the request_id was forgotten")
    state, count = tablet.get_transaction_state(transaction_id), tablet.get_status()["unforwarded_count"]
    require(
        (state, count) == ("saved", 1),
        f"a tablet that met nobody has state {state}, unforwarded_count {count}",
    )


@register_case
def check_cursor_after_restore(fleet: Fleet) -> None:
    """A cursor from a history that a restore discarded must not name a state of the new one."""
    tablet = fleet.add_node("tablet")
    board = share_board(tablet)
    backup = back_up_node(tablet)
    tablet.commit(build_create(board, "discarded"))
    cursor = tablet.call("POST", "/v1/read", {})["cursor"]
    tablet.replace_directory(backup)
    for item in ("first", "second"):
        tablet.commit(build_create(board, item))
    require_error("cursor_expired", "a discarded cursor", partial(tablet.list_changes, cursor))


@register_case
def check_empty_archive(fleet: Fleet) -> None:
    """An emptied archive is refilled by the author, and then corrects a joiner that it served too early."""
    archive = fleet.add_node("archive", is_archive=True)
    author, holder, joiner = (fleet.add_node(name) for name in ("author", "holder", "joiner"))
    board = share_board(author, archive, holder)
    holder.compact()
    fleet.empty_disk(archive)
    holder.sync(archive)
    joiner.join_boards(board)
    joiner.sync(archive)
    for node in (author, joiner):
        node.sync(archive)
    require_equal_boards(board, holder, archive, joiner)
