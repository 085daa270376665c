"""Delivery through a tablet that stores none of the touched boards."""

from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet

from .support import build_create, build_set, register_case, require_equal_boards, share_board

# A quarter of an hour of the reference fleet.
FLEET_TRANSACTION_COUNT = 3_000


@register_case
def check_relay_behind_archive(fleet: Fleet) -> None:
    """An edit made after a satellite pass crosses a courier that has not met the archive since."""
    archive = fleet.add_node("archive", is_archive=True)
    author, courier, holder, other = map(fleet.add_node, ("author", "courier", "holder", "other"))
    board, courier_board = share_board(other, archive, author, holder), share_board(other, archive, courier)
    edits = (build_set(courier_board, "task", number=number) for number in range(FLEET_TRANSACTION_COUNT))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(other.commit, edits))
    other.commit(build_create(board, "archived"))
    other.sync(archive)
    author.sync(archive, relay=False)
    author.commit(build_create(board, "unarchived"))
    courier.sync(author)
    courier.sync(holder)
    require_equal_boards(board, author, holder)
