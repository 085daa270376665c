"""A campaign in which boards are created, closed and reopened under load, and an archive is added late."""

from collections import Counter

from campaign import Campaign, Profile, format_task_id
from client import Client
from faults import DAY_S
from fleet import ApiError, Fleet, require

MAX_BOARD_COUNT = 10
TASKS_PER_CREATED_BOARD = 4
LIFECYCLE_PROFILES = {"lifecycle": Profile()}


class LifecycleCampaign(Campaign):
    def __init__(self, fleet: Fleet, profile: Profile, seed: int) -> None:
        super().__init__(fleet, profile, seed)
        self.request_counts: Counter[str] = Counter()
        for client in self.clients.values():
            # A frame of a snapshot often ends with a long item.
            client.reused_ids, client.reused_text_length = ["task"], 6_000
            client.delete_share = 0.04

    def call_once(self, client: Client, method: str, path: str, **body: object) -> str:
        """Repeats the request with one `request_id` until it is answered. Returns the response's `id`."""
        self.request_counts[client.node.name] += 1
        request_id = f"lifecycle-{self.request_counts[client.node.name]}"
        return str(client.call_until_answered(method, path, body | {"request_id": request_id})["id"])

    def run_client_iteration(self, client: Client) -> None:
        choice = client.generator.random()
        if choice < 0.02 and len(self.boards) < MAX_BOARD_COUNT:
            self.create_board(client)
        elif choice < 0.05 and self.history.created_boards:
            self.update_board(client, is_closed=client.generator.random() < 0.5)
        super().run_client_iteration(client)

    def create_board(self, client: Client) -> None:
        board = self.call_once(client, "POST", "/v1/boards", name="board")
        client.replica_set.add(board)
        tasks = [f"{format_task_id(0, index)}-{board}" for index in range(TASKS_PER_CREATED_BOARD)]
        self.history.append("create_board", client.node.name, board=board, tasks=tasks)
        operations = [{"op": "create", "board": board, "item": "ledger", "counters": {"0": 0}}]
        operations += [{"op": "create", "board": board, "item": task} for task in tasks]
        self.call_once(client, "POST", "/v1/transactions", ops=operations)
        self.history.created_boards.append(board)
        self.boards.append(board)
        self.counts["created boards"] += 1

    def update_board(self, client: Client, is_closed: bool) -> None:
        board = client.generator.choice(self.history.created_boards)
        if is_closed:
            self.history.closed_boards.add(board)
        self.history.append("update_board", client.node.name, board=board, is_closed=is_closed)
        try:
            self.call_once(client, "PATCH", f"/v1/boards/{board}", closed=is_closed)
        except ApiError as error:
            require(error.code in ("board_not_replicated", "board_joining"), f"available: {error}")
        else:
            self.counts["closings" if is_closed else "reopenings"] += 1

    def add_archive(self) -> None:
        """After the retention period, a new archive meets each tablet before it meets the other archive."""
        archive = self.add_node(f"archive{len(self.archives)}")
        self.archives.append(archive)
        client = Client(archive, self.history, self.boards, self.generator.getrandbits(32))
        self.clients[archive.name] = client
        self.injector.clients.append(client)
        for node in self.fleet.nodes:
            node.advance_clock(8 * DAY_S)
        for tablet in self.tablets:
            tablet.sync(archive)
            archive.compact()
            client.read_boards()

    def run_load(self, duration_s: float) -> None:
        super().run_load(duration_s)
        self.add_archive()
        super().run_load(duration_s / 2)
