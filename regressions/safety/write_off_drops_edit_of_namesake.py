"""Expected: a transaction on two tasks of 0.3.0 with one id reaches both, also after the write-off of a move (O11).
Once: an archive gave both operations to the other task and dropped one of them, and two archives stayed different.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.late_reissue import list_items
from support.meetings import add_holder, add_tablet_without_history, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release


def run_transaction(kinds, has_reissue, has_third_task=False, has_relay=False):
    """Returns the items of the archives and the tablet. `kinds` has the operation on the task with each title.

    With `has_relay`, a relay takes the translation of the archive that has the move to a third archive.
    """
    use_previous_release()
    fleet = Fleet()
    archive, remote, third = (fleet.add_node(name, is_archive=True) for name in ("archive", "remote", "third"))
    boards = {name: archive.create_board() for name in ("source", "target", "next")}
    source, target, following = boards.values()
    other = archive.create_board()
    archive.commit_operations(build_create(other, "1" if has_third_task else "2"))
    archive.commit_operations(build_create(source, "1", {"title": "moved"}))
    author = add_tablet_without_history(fleet, "author", archive, source, target)
    set_clocks(fleet, 60)
    archive.commit_operations(build_create(target, "1", {"title": "resident"}))
    tablet, mate = (add_tablet_without_history(fleet, name, archive, target, following) for name in ("tablet", "mate"))
    sync_through(archive, remote, third, round_count=1)
    set_clocks(fleet, 120)
    move_id = author.commit_operations(build_move(source, "1", target))
    sync_own_boards(author, remote)
    author.kill()
    sync_own_boards(mate, remote)
    upgrade_nodes(archive, remote, third, tablet, mate)
    set_persistent_clocks(fleet, 180)
    sync_own_boards(tablet, mate)
    ids = {item["fields"]["title"]: key for key, item in tablet.read_items(target).items()}
    operations = {
        "edit": lambda title: build_set(target, ids[title], note=title),
        "delete": lambda title: build_delete(target, ids[title]),
        "move": lambda title: build_move(target, ids[title], following),
    }
    tablet.commit_operations(*(operations[kind](title) for title, kind in kinds.items()))
    tablet.sync_with(archive)
    if has_relay:
        relay = add_holder(fleet, "relay", remote, other, options=EXPIRY_OPTIONS)
        # The relay drops the move as aged history before it receives the transaction.
        for day_count in (1, 10, 20):
            set_persistent_clocks(fleet, day_count * DAY_S)
            complete_meeting(relay, remote)
    sync_own_boards(tablet, remote)
    if has_relay:
        complete_meeting(relay, remote)
        relay.sync_with(third)
    if IS_CONTROL and has_reissue:
        sync_through(archive, remote)
    fleet.request_write_off(move_id, archive)
    nodes = [remote, tablet] if has_reissue else [third, tablet]
    sync_through(archive, tablet, round_count=2)
    sync_through(archive, *nodes)
    shown = {node.name: list_items(node, boards) for node in (archive, *nodes)}
    fleet.close()
    return shown


MOVED, RESIDENT = {"title": "moved"}, {"title": "resident"}
EDITED_MOVED, EDITED_RESIDENT = MOVED | {"note": "moved"}, RESIDENT | {"note": "resident"}
# The operations, and the expected items with the reissue.
SCENARIOS = [
    ({"moved": "edit"}, [("target", EDITED_MOVED), ("target", RESIDENT)]),
    ({"moved": "edit", "resident": "edit"}, [("target", EDITED_MOVED), ("target", EDITED_RESIDENT)]),
    ({"moved": "delete", "resident": "edit"}, [("target", EDITED_RESIDENT)]),
    ({"moved": "edit", "resident": "delete"}, [("target", EDITED_MOVED)]),
    ({"moved": "edit", "resident": "move"}, [("target", EDITED_MOVED), ("next", RESIDENT)]),
    ({"moved": "move", "resident": "edit"}, [("next", MOVED), ("target", EDITED_RESIDENT)]),
]

failures = []
for kinds, with_move in SCENARIOS:
    without_move = [("source" if fields == EDITED_MOVED else name, fields) for name, fields in with_move]
    variants = [{"has_reissue": True, "has_third_task": True}]
    if not IS_CONTROL:
        # With a third task, only the translation of an archive that had the move tells which task that had brought.
        variants += [{"has_reissue": False}, {"has_reissue": False, "has_third_task": True, "has_relay": True}]
    for options in variants:
        expected = with_move if options["has_reissue"] else without_move
        for name, items in run_transaction(kinds, **options).items():
            on_boards = [item for item in expected if name != "tablet" or item[0] != "source"]
            if len(items) != len(on_boards) or any(item not in items for item in on_boards):
                failures.append(f"after {kinds} with {options}, {name} shows {items}")
check_condition(not failures, "; ".join(failures))
