"""A move that an archive and its author lose in restores, after tablets have downloaded their boards' part of it."""

import itertools

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet, Node
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_move, build_set, build_supply


class WrittenOffMove:
    """The boards A to D, of which A has `task` and `hose`, and a tablet for each of `replica_sets`."""

    def __init__(self, *replica_sets, archive_count=1):
        self.fleet = fleet = Fleet()
        self.archive, *_ = [fleet.add_node(f"archive-{index}", is_archive=True) for index in range(archive_count)]
        self.boards = dict(zip("ABCD", sorted(self.archive.create_board() for _ in range(4)), strict=True))
        source = self.boards["A"]
        self.archive.commit_operations(build_create(source, "task", {"title": "Line"}), build_supply(source))
        self.tablets = [
            add_holder(fleet, f"tablet-{index}", self.archive, *map(self.boards.get, names))
            for index, names in enumerate(replica_sets)
        ]
        self.elapsed_s = 0
        self.meet_all_pairs(2)
        self.backups = {node: node.create_backup() for node in (self.archive, self.tablets[0])}

    def advance_clocks(self):
        self.elapsed_s += 60
        set_persistent_clocks(self.fleet, self.elapsed_s)

    def meet_all_pairs(self, round_count):
        for _ in range(round_count):
            self.advance_clocks()
            for listener, dialer in itertools.combinations(self.fleet.nodes, 2):
                complete_meeting(dialer, listener)

    def move_task(self, tablet, destination):
        """The transaction also draws 1 from `hose`."""
        self.advance_clocks()
        source = self.boards["A"]
        tablet.commit_operations(build_move(source, "task", self.boards[destination]), build_draw(source, 1))

    def meet_on_uplink(self, *tablets):
        for tablet in tablets:
            complete_meeting(tablet, self.archive, relay=False, metered=True)

    def restore_backups(self):
        """Restores the archive and the first tablet, except in the control."""
        for node, backup in [] if IS_CONTROL else self.backups.items():
            node.restore_backup(backup)

    def write_off_and_locate_task(self):
        """Writes off what the archive misses. Returns the board and the fields of the task, on which all must agree."""
        for _ in range(3):
            self.meet_all_pairs(2)
            for missing in self.archive.get_status()["missing"]:
                arguments = [missing["first"], missing["last"], "--yes", "--data-dir", self.archive.directory]
                self.fleet.run_command("write-off", *arguments)
        self.meet_all_pairs(2)
        expected = self.archive.read_snapshot()["boards"]
        for node in self.fleet.nodes:
            for board, content in node.read_snapshot()["boards"].items():
                is_settled = content == expected[board] and not content.get("pending")
                check_condition(is_settled, f"{node.name} shows {content}, and the archive {expected[board]}")
        tasks = {name: expected[board]["items"].get("task") for name, board in self.boards.items()}
        copies = [(name, task["fields"]) for name, task in tasks.items() if task]
        check_condition(len(copies) == 1, f"the task has the copies {copies}")
        return copies[0]


class WrittenOffValue(WrittenOffMove):
    """The lost transaction sets fields of `task`, draws from `hose`, and creates `order` on B. `readers` join later."""

    def __init__(self, *replica_sets: str) -> None:
        super().__init__("AB")
        (author,) = self.tablets
        self.advance_clocks()
        self.lost_id = author.commit_operations(
            build_set(self.boards["A"], "task", title="Dispatched", crew=2),
            build_draw(self.boards["A"], 1),
            build_create(self.boards["B"], "order"),
        )
        self.meet_on_uplink(author)
        self.readers = [self.fleet.add_node(f"reader-{index}") for index in range(len(replica_sets))]
        for reader, names in zip(self.readers, replica_sets, strict=True):
            reader.change_replica_set(join=[self.boards[name] for name in names])
        self.meet_on_uplink(*self.readers)
        self.restore_backups()

    def write_off_value(self) -> None:
        """Only the archive has the notice afterwards."""
        self.meet_on_uplink(self.readers[0])
        if not IS_CONTROL:
            self.fleet.request_write_off(self.lost_id, self.archive)

    def is_atomic(self, node: Node, board: str = "A") -> bool:
        """Whether `node` shows the transaction both on `board` and in the task on C, or in neither."""
        items, task = node.read_items(self.boards[board]), node.read_items(self.boards["C"]).get("task")
        is_shown = "order" in items if board == "B" else items["hose"]["counters"]["count"] == 39
        return task is not None and task["fields"] == (
            {"title": "Dispatched", "crew": 2} if is_shown else {"title": "Line"}
        )
