"""Two tasks of 0.3.0 with one id on one board, which tablets behind relays show as one until snapshots arrive."""

import time

from support.case import check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release


class ProvisionalCamp:
    """The tablets meet only `relay`, which meets only `courier`. They store the boards `target` and `other`."""

    def __init__(self, tablet_count=1, reverses_moves=False):
        use_previous_release()
        self.fleet = fleet = Fleet()
        self.archive = archive = fleet.add_node("archive", is_archive=True)
        *sources, self.target, self.other, self.spare = (archive.create_board() for _ in range(5))
        archive.commit_operations(*(build_create(board, "1", {"title": board}) for board in sources))
        movers = [add_holder(fleet, board, archive, board, self.target) for board in sources]
        for mover in reversed(movers) if reverses_moves else movers:
            mover.commit_operations(build_move(mover.name, "1", self.target))
            # Stamps order concurrent moves only to the second.
            time.sleep(1.1 * reverses_moves)
        for mover in movers:
            complete_meeting(mover, archive)
        self.tablets = [fleet.add_node(f"tablet-{index}", "--relay-budget", "0") for index in range(tablet_count)]
        for tablet in self.tablets:
            tablet.change_replica_set(join=[self.target, self.other])
            sync_own_boards(tablet, archive)
        self.relay, self.courier = fleet.add_node("relay"), fleet.add_node("courier")
        upgrade_nodes(*fleet.nodes)
        assert len(archive.read_items(self.target)) == 2

    def carry_to_archive_and_back(self):
        for peer in (self.relay, self.archive, self.relay):
            complete_meeting(self.courier, peer)

    def meet_relay(self):
        for tablet in self.tablets:
            complete_meeting(tablet, self.relay)

    def run_round_trips(self, count):
        for _ in range(count):
            self.meet_relay()
            self.carry_to_archive_and_back()
            self.meet_relay()

    def stage_snapshots_at_relay(self):
        """The tablets learn of the archive, and then ask for snapshots."""
        self.carry_to_archive_and_back()
        self.meet_relay()
        self.meet_relay()
        self.carry_to_archive_and_back()
        assert all(len(tablet.read_items(self.target)) == 1 for tablet in self.tablets)

    def check_tablets(self, tablets=None):
        expected = self.archive.read_snapshot()["boards"]
        for tablet in tablets or self.tablets:
            for board, content in tablet.read_snapshot()["boards"].items():
                check_condition(
                    content == expected[board], f"{tablet.name} shows {content}, expected {expected[board]}"
                )
