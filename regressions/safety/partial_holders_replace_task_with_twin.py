"""Expected: without an archive, partial holders keep both tasks of 0.3.0 with one id (I15, B1)."""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release


def check_history():
    if not IS_CONTROL:
        use_previous_release()
    fleet = Fleet()
    founder = fleet.add_node("founder", is_archive=False)
    boards = dict(zip("VWXYZ", sorted(founder.create_board(name) for name in "abcde"), strict=True))
    origins = [boards[name] for name in "XZ"]
    creates = [
        build_create(board, "1", {"title": f"T{index}", "s": f"T{index}-init"}) for index, board in enumerate(origins)
    ]
    founder.commit_operations(*creates)
    held = {"alice": "VWYZ", "bob": "WXYZ", "carol": "VXYZ"}
    tablets = alice, bob, carol = [add_holder(fleet, name, founder, *map(boards.get, held[name])) for name in held]

    def commit_on_task(offset_s, node, title, name, build_operation, *arguments, **fields):
        set_clocks(fleet, offset_s)
        item = next(key for key, task in node.read_items(boards[name]).items() if task["fields"]["title"] == title)
        node.commit_operations(build_operation(boards[name], item, *arguments, **fields))

    def list_tasks(node, names):
        items = [(name, item["fields"]) for name in names for item in node.read_items(boards[name]).values()]
        return sorted((fields["title"], name, fields.get("s")) for name, fields in items)

    bob.sync_with(alice)
    commit_on_task(240, bob, "T1", "Z", build_set, s="T1-4")
    commit_on_task(300, bob, "T0", "X", build_move, boards["W"])
    commit_on_task(360, alice, "T1", "Z", build_set, s="T1-6")
    commit_on_task(420, bob, "T1", "Z", build_move, boards["X"])
    alice.sync_with(bob)
    upgrade_nodes(*fleet.nodes)
    bob.sync_with(alice)
    commit_on_task(840, bob, "T0", "W", build_set, s="T0-14")
    commit_on_task(960, carol, "T0", "X", build_move, boards["V"])
    bob.sync_with(alice)
    set_clocks_and_wait(fleet, 1300)
    for index in (0, 1, 2) * 4:
        tablets[index].sync_with(tablets[index - 1])
    for day in (1, 5, 9):
        set_clocks_and_wait(fleet, day * DAY_S)
        sync_through(alice, bob, carol)
        sync_through(bob, carol)
    expected = [("T0", "V", "T0-14"), ("T1", "X", "T1-6")]
    shown = {node.name: list_tasks(node, held[node.name]) for node in tablets}
    is_correct = all(shown[name] == [task for task in expected if task[1] in held[name]] for name in held)
    check_condition(is_correct, f"expected {expected}, got {shown}")
    for node in fleet.nodes:
        node.kill()


# About one execution in five ends correctly.
for _ in range(8):
    check_history()
