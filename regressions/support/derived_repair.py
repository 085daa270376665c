"""A conflict between a move and an edit that only a third tablet has seen, while no archive runs."""

from support.fleet import Fleet, Node
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_move, build_set

EDITED_FIELDS = {"status": "done"}


class StrandedEdit:
    """`holder` stores `source` and `destination`, and has the move. `deliver_edit` gives it the concurrent edit."""

    def __init__(self, access_group: str | None = None) -> None:
        self.fleet = fleet = Fleet()
        archive = fleet.add_node("archive", is_archive=True)
        # The relays store the holder's boards, so it publishes nothing for them.
        names = ["mover", "holder", "editor", "reader", "relay-0", "relay-1", "relay-2"]
        nodes = [fleet.add_node(name) for name in names]
        if access_group:
            fleet.run_command("grant", "archive", *names, access_group, "--data-dir", archive.directory)
        options = {"access_group": access_group} if access_group else {}
        self.source, self.destination, self.unstored, self.other = (
            archive.send_request("POST", "/v1/boards", {"name": name, **options})["id"]
            for name in ("source", "destination", "unstored", "other")
        )
        archive.commit_operations(build_create(self.source, "task"))
        mover, self.holder, self.editor, self.reader, *self.relays = nodes
        replica_sets = {self.editor: [self.source, self.unstored], self.reader: [self.destination, self.other]}
        for node in nodes:
            complete_meeting(node, archive)
            node.change_replica_set(join=replica_sets.get(node, [self.source, self.destination, self.other]))
            complete_meeting(node, archive)
        archive.kill()
        # This move wins against any later one of the editor.
        mover.send_request("PUT", "/v1/clock", {"offset_s": 600})
        mover.commit_operations(build_move(self.source, "task", self.destination))
        self.edit_id = self.editor.commit_operations(build_set(self.source, "task", **EDITED_FIELDS))
        self.carry_entries(mover, self.relays[0])

    def carry_entries(self, author: Node, relay: Node) -> None:
        """Brings the entries of `author` to the holder. The author gets nothing back, so it sees no conflict."""
        complete_meeting(author, relay, relay=False)
        complete_meeting(self.holder, relay, relay=False)

    def deliver_edit(self) -> None:
        self.carry_entries(self.editor, self.relays[1])
        assert self.read_fields(self.holder) == EDITED_FIELDS

    def add_joiner(self, source: Node) -> Node:
        return add_holder(self.fleet, "joiner", source, self.destination)

    def read_fields(self, node: Node) -> dict[str, object] | None:
        """The fields of the task on the destination, or `None` if `node` does not show it there."""
        task = node.read_items(self.destination).get("task")
        return dict(task["fields"]) if task else None
