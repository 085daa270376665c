"""Adds and reads attachments through the API."""

import contextlib
import http.client

from support.fleet import Node
from support.operations import build_create


def add_attachment(node: Node, content: bytes) -> str:
    """Returns the attachment's path in the API."""
    return "/v1/blobs/" + node.send_request("POST", "/v1/blobs", content)["blob"]


def read_attachment(node: Node, path: str) -> bytes | None:
    """Returns None, and requests the attachment, if `node` lacks it."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=120)) as connection:
        connection.request("GET", path, None, {"Authorization": "Bearer " + node.token})
        response = connection.getresponse()
        content = response.read()
    assert response.status in (200, 202), content
    return content if response.status == 200 else None


def get_attachment_state(node: Node, path: str) -> str:
    return node.send_request("GET", path + "/status")["state"]


def attach_content(node: Node, board: str, item: str, content: bytes) -> str:
    """Creates `item` with `content` in its field `photo`, and returns the attachment's path in the API."""
    reference = node.send_request("POST", "/v1/blobs", content)
    node.commit_operations(build_create(board, item, {"photo": reference}))
    return "/v1/blobs/" + reference["blob"]


def list_requests(node: Node) -> list[dict]:
    return node.send_request("GET", "/v1/blob-requests")["requests"]


def count_attachments(node: Node, kind: str) -> int:
    """`kind` is the start of a key of `attachments` in the status, such as `missing`."""
    return node.get_status()["attachments"][kind + "_count"]
