"""A fleet in which only some devices have a new protocol version."""

from fleet import ApiError, Fleet, Node, Violation, require

from .support import build_create, register_case, require_equal_boards, require_settled, share_board


def require_version_refusal(node: Node, peer: Node) -> None:
    try:
        result = node.meet(peer)
    except ApiError as error:
        is_clear = error.code == "peer_rejected" and "protocol" in str(error) and "upgrade" in str(error)
        require(is_clear, f"upgrade: the refusal does not name its cause: {error}")
    else:
        raise Violation(f"upgrade: {node.name} met {peer.name} with {result}, expected peer_rejected")


@register_case
def check_previous_protocol(fleet: Fleet) -> None:
    """Both releases refuse each other, keep writing, and lose nothing."""
    archive = fleet.add_node("archive", is_archive=True)
    early, late = fleet.add_node("early"), fleet.add_node("late")
    board = share_board(archive, early, late)
    assert fleet.upgrade_binary
    for node in (archive, early):
        node.binary = fleet.upgrade_binary
        node.restart()
        for client, server in ((node, late), (late, node)):
            require_version_refusal(client, server)
            client.commit(build_create(board, f"{client.name}-{server.name}"))
    expected = {item for node in fleet.nodes for item in node.read_items(board)}
    fleet.upgrade_nodes(fleet.upgrade_binary)
    for node in (early, late, early):
        node.sync(archive)
    require(set(archive.read_items(board)) == expected, "saved: the archive lacks a transaction")
    require_equal_boards(board, archive, early, late)
    require_settled(*fleet.nodes)
