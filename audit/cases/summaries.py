"""Tablets that name their archived cut by counts per device, which can describe more than one cut."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet, Node, require

from .support import back_up_node, build_create, register_case, require_settled, share_board

AUTHOR_COUNT = 4
# A tablet sends a summary if its cut has 512 more writers than its last one with that archive.
WRITERS_PER_AUTHOR = 180
# The random bytes of a writer id, which a listed cut cannot omit.
NONCE_LENGTH = 4


@register_case
def check_cut_summaries(fleet: Fleet) -> None:
    """The archive is current, has the other branch of a cloned disk, is restored, or is empty."""
    archives = [fleet.add_node(f"archive{index}", is_archive=True) for index in range(2)]
    authors = [fleet.add_node(f"author{index}") for index in range(AUTHOR_COUNT)]
    readers = [fleet.add_node(f"reader{index}") for index in range(4)]
    original = fleet.add_node("original")
    tablets = [*authors, *readers, original]
    board = share_board(authors[0], *tablets[1:])
    for node in tablets:
        for archive in archives:
            node.sync(archive)
    expected = {"task"}

    def commit_items(node: Node, writer_count: int) -> None:
        for _ in range(writer_count):
            node.restart()
            expected.add(item := f"{node.name}-{node.stop_count}")
            node.commit(build_create(board, item))

    def meet_archive(reader: Node, archive: Node) -> int:
        """Requires that `reader` then shows exactly what either showed. Returns the bytes that it sent."""
        shown = archive.call("POST", "/v1/read", {})["boards"].get(board, {"items": {}})["items"]
        union = {*reader.read_items(board), *shown}
        result = reader.meet(archive, round_trip_s=0.11)
        require(
            result["complete"], f"the meeting of {reader.name} with {archive.name} is incomplete: {result}"
        )
        differing = sorted(union ^ set(reader.read_items(board)))
        require(not differing, f"convergent: after {archive.name}, {reader.name} differs in {differing[:5]}")
        return int(result["bytes_sent"])

    with ThreadPoolExecutor(AUTHOR_COUNT) as executor:
        list(executor.map(commit_items, authors, [WRITERS_PER_AUTHOR] * AUTHOR_COUNT))
    authors[0].sync(archives[0])
    backup = back_up_node(archives[0])
    for node in authors:
        for archive in archives:
            node.sync(archive)

    # Each archive gets one branch of the cloned device, and the branches have equal counts.
    clone = Node(fleet.binary, shutil.copytree(back_up_node(original), fleet.directory / "clone"), False, [])
    fleet.nodes.append(clone)
    for node, archive in zip((original, clone), archives, strict=True):
        commit_items(node, 3)
        node.sync(archive)
    for reader in readers:
        reader.sync(original)
    byte_count = meet_archive(readers[0], archives[0])
    require(byte_count < NONCE_LENGTH * len(expected), f"no summary: the tablet sent {byte_count} bytes")
    commit_items(readers[1], 1)
    meet_archive(readers[1], archives[1])
    archives[0].replace_directory(backup)
    commit_items(readers[2], 1)
    meet_archive(readers[2], archives[0])
    fleet.empty_disk(archives[0])
    commit_items(readers[3], 1)
    meet_archive(readers[3], archives[0])

    for node in [*tablets, clone] * 2:
        for archive in archives:
            node.sync(archive)
    require_settled(*fleet.nodes)
    for node in fleet.nodes:
        differing = sorted(expected ^ set(node.read_items(board)))
        require(not differing, f"saved: {node.name} differs in {differing[:5]}")
