"""A tablet knows the birth of the task `resident`, and then receives an untranslated move of its namesake `moved`."""

from support.case import check_condition
from support.clocks import set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_tablet_without_history, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release


def describe_board(node, board):
    """Returns the sorted field names of each item by its title, and the ids of the pending tasks."""
    content = node.read_snapshot()["boards"][board]
    names = {item["fields"]["title"]: sorted(item["fields"]) for item in content["items"].values()}
    return names, list(content.get("pending", ()))


def check_late_edit(editor_name, create_order):
    """`mate` and `carrier` edit `resident` under 0.3.0, and `tablet` edits `moved` after its upgrade.

    `create_order` has the two titles. Only `carrier` has seen the move before its edit.
    """
    use_previous_release()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    source, target, other = (archive.create_board() for _ in range(3))
    archive.commit_operations(build_create(other, "2"))
    for title in create_order:
        archive.commit_operations(build_create(source if title == "moved" else target, "1", {"title": title}))
        if title == "moved":
            mover = add_tablet_without_history(fleet, "mover", archive, source, target)
        set_clocks(fleet, 60)
    nodes = {name: add_tablet_without_history(fleet, name, archive, target) for name in ("tablet", "mate", "carrier")}
    tablet, mate, carrier = nodes.values()
    set_clocks(fleet, 120)
    mover.commit_operations(build_move(source, "1", target))
    # The carrier gets only a part of the move, and so passes it on untranslated.
    for node in (mover, carrier):
        sync_own_boards(node, archive)
    set_clocks(fleet, 180)
    is_released = editor_name != "tablet"
    if is_released:
        nodes[editor_name].commit_operations(build_set(target, "1", status="done"))
    upgrade_nodes(*fleet.nodes)
    set_persistent_clocks(fleet, 240)
    for peer in (carrier, mate):
        sync_own_boards(tablet, peer)
    if not is_released:
        ids = {item["fields"]["title"]: key for key, item in tablet.read_items(target).items()}
        tablet.commit_operations(build_set(target, ids["moved"], status="done"))
    tablet.kill()
    tablet.start()
    expected = {"moved": ["title"], "resident": ["title"]}
    expected["resident" if is_released else "moved"].insert(0, "status")
    shown = describe_board(tablet, target)
    is_withheld = is_released and shown == ({}, ["1"])
    check_condition(shown == (expected, []) or is_withheld, f"after the edit of {editor_name}: {shown}")
    if is_withheld:
        # An edit of the pending task must reach the task whose title it has.
        title = tablet.read_snapshot()["boards"][target]["pending"]["1"]["fields"]["title"]
        tablet.commit_operations(build_set(target, "1", note="pending"))
        expected[title].insert(0, "note")
    sync_through(archive, tablet, carrier, mate)
    shown = describe_board(tablet, target)
    check_condition(shown == (expected, []), f"with snapshots after the edit of {editor_name}: {shown}")
    fleet.close()
