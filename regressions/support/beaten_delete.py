"""A task whose delete has lost to a later, concurrent move."""

from support.case import check_condition
from support.clocks import DAY_S, set_persistent_clocks


class BeatenDelete:
    def __init__(self, fleet, archive):
        """Creates the task on a board of two tablets, and deletes it on one of them."""
        self.fleet, self.archive, self.expected_items = fleet, archive, None
        self.deleter, self.mover = fleet.add_node("deleter"), fleet.add_node("mover")
        self.source = self.deleter.create_board("source")
        self.destination = self.mover.create_board("destination")
        self.deleter.commit_operations(
            {"op": "create", "board": self.source, "item": "task", "fields": {"title": "Evacuate"}}
        )
        self.mover.change_replica_set(join=[self.source])
        self.run_meetings(1, archive)
        self.deleter.commit_operations({"op": "delete", "board": self.source, "item": "task"})

    def run_meetings(self, round_count, *archives):
        for _ in range(round_count):
            for archive in archives:
                for tablet in (self.deleter, self.mover):
                    tablet.sync_with(archive)

    def move_and_edit_task(self, second_archive=None):
        """The other tablet moves the task 10 minutes after the delete, and edits it until day 17."""
        set_persistent_clocks(self.fleet, 600)
        self.mover.commit_operations({"op": "move", "board": self.source, "item": "task", "to": self.destination})
        self.run_meetings(3, self.archive)
        for day_count in (1, 5, 9, 13, 17):
            set_persistent_clocks(self.fleet, day_count * DAY_S)
            edit_id = self.mover.commit_operations(
                {"op": "set", "board": self.destination, "item": "task", "fields": {"day": day_count}}
            )
            self.run_meetings(2, self.archive)
            if second_archive:
                second_archive.sync_with(self.archive)
        self.expected_items = self.mover.read_items(self.destination)
        assert self.expected_items["task"]["fields"] == {"title": "Evacuate", "day": 17}
        assert self.archive.read_items(self.destination) == self.expected_items
        assert self.mover.get_transaction_state(edit_id) == "archived"

    def check_task_exists(self, *archives):
        assert not any(archive.get_status()["missing_count"] for archive in archives), "an archive has not refilled"
        results = {node.name: node.read_items(self.destination) for node in (*archives, self.mover)}
        check_condition(
            all(items == self.expected_items for items in results.values()),
            f"with nothing missing, the destination shows {results}, expected {self.expected_items}",
        )
