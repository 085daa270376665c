"""Expected: a tablet never shows a written-off value without the rest of its transaction.
Open: release 0.6.0 has committed that value, so it does not name its transaction. A move from a tablet that has not
heard of the write-off brings it, until an archive has that move. In the control this release commits it.
"""

from support.case import IS_CONTROL, check_condition
from support.meetings import complete_meeting
from support.operations import build_move
from support.upgrades import upgrade_nodes, use_release_0_6
from support.written_off_move import WrittenOffValue


class UpgradedValue(WrittenOffValue):
    def restore_backups(self):
        """Also in the control."""
        for node, backup in self.backups.items():
            node.restore_backup(backup)
        upgrade_nodes(*self.fleet.nodes)


if not IS_CONTROL:
    use_release_0_6()
scenario = UpgradedValue("AC", "BC")
mover, mate = scenario.readers
scenario.meet_on_uplink(mover)
scenario.fleet.request_write_off(scenario.lost_id, scenario.archive)
scenario.meet_on_uplink(mate)
assert "order" not in mate.read_items(scenario.boards["B"])
mover.commit_operations(build_move(scenario.boards["A"], "task", scenario.boards["C"]))
mover.sync_with(mate)
shown = mate.read_snapshot()["boards"][scenario.boards["C"]]
complete_meeting(mate, scenario.archive, relay=False, metered=True)
assert scenario.is_atomic(mate, "B"), mate.read_snapshot()
check_condition("Dispatched" not in str(shown), f"without the rest of that transaction, the mate shows {shown}")
