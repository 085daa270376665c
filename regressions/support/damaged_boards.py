"""Builds fleets in which release 0.4.0 has truncated a board, or has applied an addition twice."""

from support.api import commit_each
from support.clocks import set_clocks
from support.meetings import add_holder, sync_own_boards, sync_through
from support.operations import build_create, build_draw, build_random_text, build_supply

ITEM_COUNT = 101


def create_suffixed_board(fleet, owner):
    """Creates a board with the items 1 to 100 and `1~xxxxxxxx`. A joiner of release 0.4.0 drops 11 of them."""
    board = owner.create_board()
    other = add_holder(fleet, "other", owner, board)
    owner.commit_operations(*[build_supply(board, str(number)) for number in range(1, ITEM_COUNT)])
    set_clocks(fleet, 60)
    # The note makes a frame end with this task.
    other.commit_operations(build_create(board, "1", {"note": build_random_text(3_000, 1)}))
    sync_through(owner, other)
    assert len(owner.read_items(board)) == ITEM_COUNT
    return board


def join_beside_open_join(fleet, archive, mate, joiner, newcomer):
    """Returns a board whose supply has the count 5,200. With release 0.4.0, `newcomer` shows 4,700.

    `joiner` catches up at `mate` while both wait for the head of a snapshot, and later serves that board to `newcomer`.
    """
    holder, depot, dispatcher, leader = map(fleet.add_node, ("holder", "depot", "dispatcher", "leader"))
    tasks, supplies = mate.create_board("tasks"), depot.create_board("supplies")

    def upload_operation(node, operation):
        node.commit_operations(operation)
        sync_own_boards(node, archive)

    def join_at(node, peer, *boards):
        node.change_replica_set(join=boards)
        sync_own_boards(node, peer)

    upload_operation(mate, build_create(tasks, "first"))
    join_at(joiner, archive, tasks)
    upload_operation(depot, build_supply(supplies, count=10_000))
    join_at(holder, archive, supplies)
    holder.commit_operations(build_draw(supplies, 500))
    upload_operation(depot, build_draw(supplies, 100))
    upload_operation(mate, build_create(tasks, "second"))
    for node in (dispatcher, leader):
        join_at(node, archive, tasks, supplies)
    for node in (joiner, mate):
        join_at(node, holder, supplies)
    for peer in (mate, depot):
        sync_own_boards(joiner, peer)
    commit_each(dispatcher, [build_draw(supplies, 1)] * 4_200)
    for node, peer in [(dispatcher, archive), (leader, archive), (joiner, leader)]:
        sync_own_boards(node, peer)
    newcomer.change_replica_set(join=[supplies])
    for node, peer in [(newcomer, joiner), (holder, archive), (newcomer, archive)]:
        node.sync_with(peer)
    return supplies
