"""A campaign in which a restored tablet repeats requests that its backup lacks. Each must count once."""

from collections import Counter

from campaign import Campaign, Profile
from client import Client
from fleet import Fleet, require
from history import Items

# A supply has at most 1,024 counters.
MAX_REQUEST_COUNT = 1_000
MAX_HISTORY_LENGTH = 10_000
REPEATED_REQUEST_PROFILES = {"repeated-requests": Profile(1, ("restore",), ("tablet0", "tablet1", "tablet2"))}


class RepeatedRequestCampaign(Campaign):
    """Request `index` of a victim adds 1 to the counter `index` of the supply `draws` on its own board.

    It has no marker in the ledger, where a bit that counts twice for a while would name another transaction.
    """

    def __init__(self, fleet: Fleet, profile: Profile, seed: int) -> None:
        super().__init__(fleet, profile, seed)
        self.request_counts = dict.fromkeys(self.victims, 0)
        # The transaction of each request since the last restore that is not known to be archived.
        self.unarchived_requests: dict[Client, dict[int, str]] = {client: {} for client in self.victims}
        self.archived_requests: dict[Client, list[int]] = {client: [] for client in self.victims}
        self.restore_counts = dict.fromkeys(self.victims, 0)

    def populate_boards(self) -> None:
        super().populate_boards()
        for client in self.victims:
            (board,) = client.pinned_boards
            client.node.commit({"op": "create", "board": board, "item": "draws", "counters": {"0": 0}})
        self.run_meeting_round()

    def send_request(self, client: Client, index: int) -> str:
        (board,) = client.pinned_boards
        addition = {"op": "add", "board": board, "item": "draws", "counter": str(index), "delta": 1}
        body = {"ops": [addition], "request_id": f"draw-{index}"}
        transaction_id = str(client.call_until_answered("POST", "/v1/transactions", body)["id"])
        self.history.append("draw", client.node.name, index=index, id=transaction_id)
        return transaction_id

    def run_client_iteration(self, client: Client) -> None:
        if client in self.victims:
            with client.node.client_lock:
                self.send_requests(client)
        super().run_client_iteration(client)

    def send_requests(self, client: Client) -> None:
        unarchived, archived = self.unarchived_requests[client], self.archived_requests[client]
        if self.restore_counts[client] != client.restore_count:
            self.restore_counts[client] = client.restore_count
            for index in {*unarchived, *archived[-20:]}:
                unarchived[index] = self.send_request(client, index)
                self.counts["repeated requests"] += 1
        for index, transaction_id in list(unarchived.items()):
            if client.node.get_transaction_state(transaction_id) == "archived":
                archived.append(index)
                del unarchived[index]
        index = self.request_counts[client]
        if index < MAX_REQUEST_COUNT and client.generator.random() < 0.3:
            self.request_counts[client] += 1
            unarchived[index] = self.send_request(client, index)

    def inject_random_fault(self) -> None:
        self.injector.inject_fault("restore", self.victims)
        super().inject_random_fault()

    def count_listed_requests(self, board: str) -> Counter[str]:
        """The number of changes of each counter in the archive's history, which omits void copies."""
        path = f"/v1/boards/{board}/item/history?id=draws&limit={MAX_HISTORY_LENGTH}"
        history = self.archives[0].call("GET", path)
        require(history["previous"] is None, f"request_id: the history of draws on {board} has several pages")
        operations = (operation for change in history["changes"] for operation in change["ops"])
        return Counter(operation["counter"] for operation in operations if operation["op"] == "add")

    def wait_for_convergence(self) -> dict[str, Items]:
        boards = super().wait_for_convergence()
        for client, archived in self.archived_requests.items():
            (board,) = client.pinned_boards
            counters = boards[board]["draws"]["counters"]
            listed_counts = self.count_listed_requests(board)
            for index in range(self.request_counts[client]):
                count, expected = counters.get(str(index), 0), [1] if index in archived else [0, 1]
                message = (
                    f"request_id: request {index} of {client.node.name} counts {count}, expected {expected}"
                )
                require(count in expected, message)
                require(
                    listed_counts[str(index)] == count,
                    f"request_id: history lists request {index} of {client.node.name} "
                    f"{listed_counts[str(index)]} times, expected {count}",
                )
        return boards
