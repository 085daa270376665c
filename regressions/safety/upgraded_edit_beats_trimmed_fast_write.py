"""Expected: an edit wins against a write that it causally follows, whatever the clocks say (G8).
A tablet of 0.4.0 or 0.5.0 has a fast clock's transaction only trimmed, and not the repair that brings the transaction's
write from the task's earlier board. So its edit must take the fast clock's date until an upgraded archive has sent
bounds.
"""

from support.case import check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

for use_release in (use_release_0_4, use_release_0_5):
    use_release()
    fleet = Fleet()
    archive, other_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "other-archive"))
    source, board = (archive.create_board(name) for name in ("source", "board"))
    archive.commit_operations(build_create(source, "task"))
    complete_meeting(other_archive, archive)
    fast, mover = (add_holder(fleet, name, archive, source, board) for name in ("fast", "mover"))
    tablet = add_holder(fleet, "tablet", archive, board)
    fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
    fast.commit_operations(build_set(source, "task", title="fast"), build_create(board, "other"))
    complete_meeting(fast, archive)
    complete_meeting(tablet, archive, metered=True, relay=False)
    mover.commit_operations(build_move(source, "task", board))
    complete_meeting(tablet, mover, relay=False)
    complete_meeting(mover, other_archive)
    complete_meeting(tablet, other_archive, metered=True, relay=False)
    upgrade_nodes(*fleet.nodes)
    items = tablet.read_items(board)
    assert "other" in items and items["task"]["fields"].get("title") != "fast", items
    tablet.commit_operations(build_set(board, "task", title="following"))
    set_clocks(fleet, 3_600)
    sync_through(archive, tablet, other_archive)
    title = tablet.read_items(board)["task"]["fields"]["title"]
    check_condition(title == "following", f"after {use_release.__name__}, the title is {title!r}, expected 'following'")
    fleet.close()
