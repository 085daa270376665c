"""Expected: a retry that 0.5.0 has corrected counts once after the upgrade, wherever the correction is by then (A5).
Without the rule for corrections, the draw is both excluded and compensated, and a write-back beats an unsent edit.
"""

from support.api import read_count
from support.case import check_condition
from support.clocks import set_persistent_clocks
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_set, build_supply
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_release_0_5

for is_correction_archived in (False, True):
    use_release_0_5()
    scenario = RestoredTablet()
    fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
    board = scenario.boards[0]
    archive.commit_operations(build_supply(board))
    scenario.read_outcome()
    courier, editor = (add_holder(fleet, name, archive, *scenario.boards) for name in ("courier", "editor"))
    backup, request = tablet.create_backup(), [build_set(board, "task", status="started"), build_draw(board, 3)]
    tablet.commit_operations(*request, request_id="start")
    sync_through(archive, tablet, mate, editor)
    editor.commit_operations(build_set(board, "task", status="blocked"))
    complete_meeting(editor, archive)
    editor.commit_operations(build_set(board, "task", status="done"))
    set_persistent_clocks(fleet, 600)
    tablet.restore_backup(backup)
    tablet.commit_operations(*request, request_id="start")
    complete_meeting(courier, tablet)
    complete_meeting(courier, archive)
    sync_through(mate, tablet)
    if is_correction_archived:
        sync_through(archive, mate)
    assert [read_count(node, board) for node in (mate, courier)] == [37, 34]

    upgrade_nodes(*fleet.nodes)
    for pair in [(courier, archive), (courier, mate), *((node, archive) for node in (mate, tablet, editor, mate))]:
        complete_meeting(*pair)
        counts = {node.name: read_count(node, board) for node in pair}
        check_condition(set(counts.values()) == {37}, f"the counts are {counts}, expected 37")
    complete_meeting(courier, archive)
    status = scenario.read_outcome()[0]["task"]["status"]
    check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
    fleet.close()
