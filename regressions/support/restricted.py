"""Restricted boards on the nodes of a `support.fleet.Fleet`."""

from support.fleet import Node


def create_restricted_board(node: Node, name: str, access_group: str = "medical") -> str:
    """Grants `node` the `access_group`, and creates a board of that group on it."""
    node.fleet.run_command("grant", node.name, access_group, "--data-dir", node.directory)
    return str(node.send_request("POST", "/v1/boards", {"name": name, "access_group": access_group})["id"])
