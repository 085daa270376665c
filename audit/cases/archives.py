"""An archive's own entries, and its refill from another archive."""

from fleet import Fleet, require

from .support import (
    build_create,
    create_large_items,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
    wait_until,
)

REFILL_WINDOW_BYTES = 500_000


@register_case
def check_unarchived_entry_of_archive(fleet: Fleet) -> None:
    """An archive's own entry is `saved` until a peer stores it. The loss of its disk destroys only those."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board = share_board(archive, tablet)
    copied_id = archive.commit(build_create(board, "copied"))
    tablet.sync_directly(archive)
    wait_until("the receipt", lambda: archive.get_transaction_state(copied_id) == "archived")
    state = archive.get_transaction_state(archive.commit(build_create(board, "not-copied")))
    require(state == "saved", f"transaction state: an entry on one disk is {state}")
    tablet.compact()
    fleet.empty_disk(archive)
    tablet.commit(build_create(board, "later"))
    tablet.sync(archive)
    items = set(archive.read_items(board))
    require(items == {"task", "copied", "later"}, f"saved: the refilled archive shows {items}")
    require_settled(archive, tablet)


@register_case
def check_lost_receipt(fleet: Fleet) -> None:
    """A cut discards the receipt for an archive's entries. The next meeting repeats it."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board = share_board(archive, tablet)
    create_large_items(archive, board, range(100), text_length=10)
    tablet.meet(archive, relay=False, round_trip_s=2)
    require_equal_boards(board, archive, tablet)
    require(archive.get_status()["unarchived_count"], "the receipt was not lost")
    for node in (archive, tablet):
        node.restart()
    tablet.sync(archive, relay=False)
    require_settled(archive, tablet)


@register_case
def check_refill_in_causal_order(fleet: Fleet) -> None:
    """Two writers alternate for 12 MB. Wherever a refill is cut, the archive shows all that has arrived."""
    source, archive = (fleet.add_node(name, is_archive=True) for name in ("source", "archive"))
    first, second = authors = fleet.add_node("first"), fleet.add_node("second")
    board = share_board(first, second)
    for index in range(60):
        create_large_items(authors[index % 2], board, range(25 * index, 25 * (index + 1)))
        first.sync(second)
    first.sync(source)
    shown_count = 0
    while not archive.meet(source, byte_limit=REFILL_WINDOW_BYTES)["complete"]:
        count = archive.get_status()["held_back_count"]
        require(not count, f"hold-back: the archive has held_back_count {count} after a cut refill")
        previous_count, shown_count = shown_count, len(archive.read_items(board))
        require(shown_count > previous_count, f"progress: a window added nothing to {shown_count} items")
    require(shown_count, "the refill was not cut")
    require_equal_boards(board, first, archive)
