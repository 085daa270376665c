"""A campaign in which a revoked tablet dials each device whose files have just been damaged."""

import contextlib

from campaign import Campaign, Profile
from fleet import ApiError, Node, require
from history import Items

REVOCATION_PROFILES = {"revocation-and-damage": Profile(2, ("damage",), ("archive0", "tablet0", "tablet1"))}
FORBIDDEN_ITEM = "written-after-revocation"


class RevocationCampaign(Campaign):
    # No other device meets it, since that would return the revocation to it.
    isolated_node: Node | None = None

    def can_meet(self, node: Node, peer: Node) -> bool:
        return self.isolated_node not in (node, peer)

    def populate_boards(self) -> None:
        """Every device stores the revocation before the load starts."""
        super().populate_boards()
        archive, self.revoked = self.archives[0], self.fleet.add_node("revoked")
        self.revoked.join_boards(*self.boards)
        self.revoked.sync(archive)
        self.fleet.run_command("revoke", "revoked", "--yes", "--data-dir", str(archive.directory))
        self.revoked.commit(
            *({"op": "create", "board": board, "item": FORBIDDEN_ITEM} for board in self.boards)
        )
        self.revoked_boards = self.revoked.call("POST", "/v1/read", {})["boards"]
        failures = self.run_meeting_round()
        require(not failures, f"set-up: {failures}")

    def inject_random_fault(self) -> None:
        if self.generator.random() < 0.5:
            super().inject_random_fault()
            return
        victim = self.generator.choice(self.victims)
        self.isolated_node = victim.node
        self.injector.inject_fault("damage", [victim])
        self.check_refusal(victim.node)
        self.isolated_node = None

    def check_refusal(self, node: Node) -> None:
        with contextlib.suppress(ApiError):
            require(
                not self.revoked.meet(node)["complete"], f"revocation: {node.name} met the revoked tablet"
            )
        boards = self.revoked.call("POST", "/v1/read", {})["boards"]
        require(boards == self.revoked_boards, f"revocation: {node.name} sent edits to the revoked tablet")
        self.counts["refused meetings"] += 1

    def wait_for_convergence(self) -> dict[str, Items]:
        for client in self.clients.values():
            self.check_refusal(client.node)
        boards = super().wait_for_convergence()
        is_written = any(FORBIDDEN_ITEM in items for items in boards.values())
        require(not is_written, "revocation: the fleet shows a later transaction of the revoked tablet")
        return boards
