"""Drives two nodes on loopback through the generated Python bindings."""

import contextlib
import json
import socket
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ridgesync
from ridgesync import BoardStatus, Node, NodeOptions, Operation, RidgesyncError, TransactionState, Value

CHANGE_TIMEOUT_MS = 60_000

# UniFFI attaches the variant at run time, where mypy cannot see it.
Failure = RidgesyncError.Failed  # type: ignore[attr-defined]


class BindingsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ridgesync.init_fleet(str(self.directory / "fleet"))
        for name in ("dispatcher", "crew"):
            ridgesync.enroll_device(str(self.directory / "fleet"), str(self.directory / name), name)
        self.dispatcher, self.crew = self.start_node("dispatcher"), self.start_node("crew")
        self.tasks, self.supplies = map(self.dispatcher.create_board, ("Tasks", "Supplies"))
        self.dispatcher.commit([Operation.CREATE(self.supplies, "hose", {}, {"count": 10})])

    def build_options(self, name: str) -> NodeOptions:
        data_directory = str(self.directory / name)
        return NodeOptions(
            data_directory=data_directory, listen_address="127.0.0.1:0", is_discovery_enabled=False
        )

    def start_node(self, name: str) -> Node:
        node = Node(self.build_options(name))
        self.addCleanup(node.shutdown)
        return node

    def sync_nodes(self) -> None:
        self.assertTrue(self.crew.sync(self.dispatcher.get_listen_address()).complete)

    def draw_hose(self, node: Node, amount: int, request_id: str | None = None) -> str:
        return node.commit([Operation.ADD(self.supplies, "hose", "count", -amount)], request_id)

    def get_hose_count(self, node: Node) -> int:
        return node.read([self.supplies]).boards[self.supplies]["hose"].counters["count"]

    def assert_error(self, expected_code: str, call: Callable[[], object]) -> None:
        with self.assertRaises(Failure) as context:
            call()
        self.assertEqual(context.exception.code, expected_code)

    def test_a_pending_task_is_listed(self) -> None:
        ridgesync.enroll_device(str(self.directory / "fleet"), str(self.directory / "mover"), "mover")
        mover, done = self.start_node("mover"), self.dispatcher.create_board("Done")
        self.dispatcher.commit([Operation.CREATE(self.tasks, "line", {"status": Value.TEXT("open")}, {})])
        mover.sync(self.dispatcher.get_listen_address(), join=[self.tasks, self.supplies])
        self.crew.sync(self.dispatcher.get_listen_address(), join=[self.tasks])
        self.dispatcher.commit([Operation.SET(self.tasks, "line", {"status": Value.TEXT("started")})])
        self.dispatcher.commit([Operation.MOVE(self.tasks, "line", done)])
        time.sleep(1.1)  # Stamps order concurrent moves to the second.
        mover.commit([Operation.MOVE(self.tasks, "line", self.supplies)])
        mover.commit([Operation.MOVE(self.supplies, "line", self.tasks)])
        for peer in (self.dispatcher, mover):
            self.crew.sync(peer.get_listen_address())
        expected = {"line": ridgesync.PendingTask(fields={}, missing_fields=["status"], waiting_for=[done])}
        self.assertEqual(self.crew.read().pending, {self.tasks: expected})
        self.assertEqual(self.crew.find_items(self.tasks, ridgesync.ItemQuery()).pending, expected)
        query = ridgesync.Query(conditions=[ridgesync.Condition.EQ("status", Value.TEXT("started"))])
        self.assertEqual({row.item: row.task for row in self.crew.find_rows(query).pending}, expected)

    def test_a_live_query_follows_a_task_across_boards(self) -> None:
        done = self.dispatcher.create_board("Done")
        fields = {"crew": Value.INT(12), "title": Value.TEXT("Cut line")}
        self.dispatcher.commit([Operation.CREATE(self.tasks, "line", fields, {})])
        self.crew.change_replica_set(join=[self.tasks, self.supplies, done])
        query = ridgesync.Query(conditions=[ridgesync.Condition.IN("crew", [Value.INT(7), Value.INT(12)])])
        followed = self.crew.follow_query(query)
        self.assertEqual(followed.result.rows, [])
        self.assertEqual(followed.result.joining_boards, sorted([self.tasks, self.supplies, done]))
        self.assertIsNone(followed.updates.wait_for_update(0))

        self.sync_nodes()
        update = followed.updates.wait_for_update(CHANGE_TIMEOUT_MS)
        assert update is not None
        (row,) = update.added
        self.assertEqual(
            (row.board, row.item, row.fields, update.joining_boards), (self.tasks, "line", fields, [])
        )

        self.crew.commit([Operation.MOVE(self.tasks, "line", self.supplies)])
        self.crew.commit([Operation.MOVE(self.supplies, "line", done)])
        update, result = followed.updates.wait_for_update(CHANGE_TIMEOUT_MS), self.crew.find_rows(query)
        assert update is not None
        self.assertEqual(update.changed, [ridgesync.ChangedRow(previous=row, row=result.rows[0])])
        self.assertEqual(
            (result.rows[0].key, result.rows[0].board, result.cursor), (row.key, done, update.cursor)
        )

        low_stock = ridgesync.Query(conditions=[ridgesync.Condition.LE("count", Value.INT(10))])
        (hose,) = json.loads(self.crew.find_rows_json(low_stock))["rows"]
        self.assertEqual(
            (hose["board"], hose["item"], hose["counters"]), (self.supplies, "hose", {"count": 10})
        )
        not_finite = ridgesync.Query(conditions=[ridgesync.Condition.GT("count", Value.FLOAT(float("nan")))])
        self.assert_error("invalid_request", lambda: self.crew.follow_query(not_finite))
        self.crew.shutdown()
        self.assert_error("shutting_down", lambda: followed.updates.wait_for_update(CHANGE_TIMEOUT_MS))

    def test_an_archive_in_a_relative_directory_survives_chdir_and_has_current_boards(self) -> None:
        with contextlib.chdir(self.directory):
            ridgesync.enroll_device("fleet", "archive", "archive", True)
            options = self.build_options("archive")
            options.data_directory = "archive"
            archive = Node(options)
        self.addCleanup(archive.shutdown)
        self.assertTrue(archive.sync(self.dispatcher.get_listen_address()).complete)
        self.assertEqual(archive.get_status().name, "archive")
        self.assertEqual([board.current_as_of_s is None for board in archive.list_boards()], [False, False])

    def test_a_repeated_shutdown_leaves_the_link_counts_of_a_later_run(self) -> None:
        first_run = self.crew
        for _ in range(2):
            self.sync_nodes()
            expected = self.crew.list_link_days()
            self.crew.shutdown()
            first_run.shutdown()
            self.crew = self.start_node("crew")
        self.assertEqual(self.crew.list_link_days(), expected)

    def test_move_and_draw_reaches_a_peer_as_one_change(self) -> None:
        done = self.dispatcher.create_board("Done")
        self.dispatcher.commit([Operation.CREATE(self.tasks, "line", {"title": Value.TEXT("Cut line")}, {})])
        self.crew.change_replica_set(join=[done, self.supplies])
        self.assertEqual({board.state for board in self.crew.list_boards()}, {BoardStatus.JOINING})
        self.sync_nodes()
        subscription = self.crew.subscribe(self.crew.read().cursor)
        self.assertIsNone(subscription.wait_for_change(0))

        operations = [
            Operation.MOVE(self.tasks, "line", done),
            Operation.ADD(self.supplies, "hose", "count", -3),
        ]
        transaction = self.dispatcher.commit(operations)
        self.assertEqual(self.dispatcher.get_transaction_state(transaction), TransactionState.SAVED)
        self.crew.add_peer(self.dispatcher.get_listen_address())

        change = subscription.wait_for_change(CHANGE_TIMEOUT_MS)
        assert change is not None
        self.assertEqual((change.transactions, set(change.boards)), ([transaction], {done, self.supplies}))
        self.assertEqual(self.crew.read().boards[done]["line"].fields, {"title": Value.TEXT("Cut line")})
        self.assertEqual(self.get_hose_count(self.crew), 7)
        self.assertTrue(self.crew.remove_peer(self.dispatcher.get_listen_address()))

    def test_a_new_device_joins_by_name_and_sorts_the_board(self) -> None:
        self.dispatcher.commit(
            [
                Operation.CREATE(
                    self.tasks, f"t{index}", {"rank": Value.INT(index), "odd": Value.BOOL(index % 2 == 1)}, {}
                )
                for index in range(12)
            ]
        )
        self.assertTrue(self.crew.sync(self.dispatcher.get_listen_address(), False, ["tasks"]).complete)
        query = ridgesync.ItemQuery(filter={"odd": Value.BOOL(True)}, sort="rank", descending=True, limit=2)
        page = self.crew.find_items(self.tasks, query)
        self.assertEqual(([found.id for found in page.items], page.total_count), (["t11", "t9"], 6))

    def test_preconditions_and_request_ids_guard_writes(self) -> None:
        node = self.dispatcher
        claim = [Operation.SET(self.supplies, "hose", {"crew": Value.INT(7)})]
        unclaimed = [ridgesync.Precondition(board=self.supplies, item="hose", fields={"crew": None})]
        transaction = node.commit(claim, "claim", unclaimed)
        self.assert_error("precondition_failed", lambda: node.commit(claim, "other", unclaimed))
        self.assertEqual(node.resolve_request("claim"), ridgesync.RequestOutcome.COMMITTED(transaction))
        self.assertEqual(node.resolve_request("other"), ridgesync.RequestOutcome.CANCELLED())
        self.assertEqual(node.create_board("Done", "board"), node.create_board("Done", "board"))

    def test_tags_name_an_item_and_its_version(self) -> None:
        node = self.dispatcher
        node.commit([Operation.CREATE(self.tasks, "line", {}, {})])
        self.assertEqual(node.find_items(self.tasks, ridgesync.ItemQuery()).tags, {})
        tags = node.find_items(self.tasks, ridgesync.ItemQuery(include_tags=True)).tags["line"]
        query = ridgesync.Query(boards=[self.tasks], include_tags=True)
        followed = node.follow_query(query)
        self.assertEqual([row.tags for row in followed.result.rows + node.find_rows(query).rows], [tags] * 2)
        self.assertEqual(json.loads(node.find_rows_json(query))["rows"][0]["tags"], vars(tags))

        edit = [Operation.SET(self.tasks, "line", {"crew": Value.INT(7)})]
        transaction = node.commit(edit, "edit", if_match=[tags.version])
        self.assertEqual(node.commit(edit, "edit", if_match=[tags.version]), transaction)
        self.assert_error("precondition_failed", lambda: node.commit(edit, if_match=[tags.version]))
        self.assert_error("invalid_request", lambda: node.commit(edit, if_match=[tags.identity] * 2))
        update = followed.updates.wait_for_update(CHANGE_TIMEOUT_MS)
        assert update is not None
        self.assertEqual(update.changed[0].row.tags, node.locate_item(self.tasks, "line", tags.identity).tags)

        node.commit([Operation.MOVE(self.tasks, "line", self.supplies)], if_match=[tags.identity])
        location = node.locate_item(self.tasks, "line", tags.identity)
        self.assertEqual((location.board, location.item.fields), (self.supplies, {"crew": Value.INT(7)}))
        node.commit([Operation.DELETE(location.board, location.id)], if_match=[location.tags.version])
        node.commit([Operation.CREATE(self.tasks, "line", {}, {})])
        self.assert_error("precondition_failed", lambda: node.commit(edit, if_match=[tags.identity]))
        self.assert_error("item_not_found", lambda: node.locate_item(self.tasks, "line", tags.identity))

    def test_a_saved_peer_is_dialed_after_a_restart(self) -> None:
        address = self.dispatcher.get_listen_address()
        self.crew.sync(address, join=[self.supplies])
        self.crew.add_saved_peer(address, metered=True)
        self.crew.shutdown()
        self.crew = self.start_node("crew")
        self.assertEqual([(peer.address, peer.metered) for peer in self.crew.list_peers()], [(address, True)])
        subscription = self.crew.subscribe()
        self.assertEqual(self.crew.notify_network_changed(), 0)
        self.draw_hose(self.dispatcher, 1)
        while self.get_hose_count(self.crew) != 9:
            self.assertIsNotNone(subscription.wait_for_change(CHANGE_TIMEOUT_MS))
        self.crew.remove_saved_peer(address)
        self.assertEqual((self.crew.list_peers(), self.crew.list_saved_peers()), ([], []))

    def test_a_cancelled_call_dials_nobody_and_consumes_no_change(self) -> None:
        # UniFFI gives a constructor no return annotation.
        cancellation = ridgesync.Cancellation()  # type: ignore[no-untyped-call]
        subscription = self.dispatcher.subscribe()
        cancellation.cancel()
        transaction = self.draw_hose(self.dispatcher, 1)
        self.assert_error("cancelled", lambda: subscription.wait_for_change(CHANGE_TIMEOUT_MS, cancellation))
        change = subscription.wait_for_change(CHANGE_TIMEOUT_MS)
        self.assertEqual(change and change.transactions, [transaction])
        address = self.dispatcher.get_listen_address()
        self.assert_error("cancelled", lambda: self.crew.sync(address, cancellation=cancellation))
        self.assertEqual(self.crew.list_boards(), [])

    def test_values_round_trip(self) -> None:
        values = [
            Value.BOOL(True),
            Value.INT(-(2**63)),
            Value.U_INT(2**64 - 1),
            Value.FLOAT(0.1),
            Value.TEXT("火\0🔥"),
        ]
        fields = {str(index): value for index, value in enumerate(values)}
        self.dispatcher.commit([Operation.CREATE(self.tasks, "task", fields | {"removed": values[0]}, {})])
        self.dispatcher.commit([Operation.SET(self.tasks, "task", {"removed": None})])
        self.assertEqual(self.dispatcher.read().boards[self.tasks]["task"].fields, fields)

    def test_overdrawn_supply_is_a_conflict(self) -> None:
        self.crew.change_replica_set(join=[self.supplies])
        self.sync_nodes()
        self.draw_hose(self.dispatcher, 7)
        self.draw_hose(self.crew, 6)
        self.sync_nodes()
        expected = [ridgesync.Conflict.NEGATIVE_COUNT("hose", "count", -3)]
        self.assertEqual(self.crew.list_conflicts(self.supplies), expected)
        self.crew.accept_conflicts(self.supplies, self.crew.list_conflicts(self.supplies))
        self.crew.update_board(self.supplies, name="Returned", closed=True)
        self.sync_nodes()
        self.assertEqual(self.dispatcher.list_conflicts(self.supplies), [])
        self.assertEqual(
            [board.name for board in self.dispatcher.list_boards() if board.closed], ["Returned"]
        )
        self.assert_error("board_closed", lambda: self.draw_hose(self.dispatcher, 1))

    def test_history_and_conflicts_name_the_device_and_the_amount(self) -> None:
        done, other = self.dispatcher.create_board("Done"), self.dispatcher.create_board("Other")
        self.dispatcher.commit([Operation.CREATE(self.tasks, "line", {}, {})])
        self.crew.change_replica_set(join=[self.tasks, self.supplies, done, other])
        self.sync_nodes()
        draws = {"dispatcher": Operation.ADD(self.supplies, "hose", "count", -3)}
        draws["crew"] = Operation.ADD(self.supplies, "hose", "count", -4)
        self.dispatcher.commit([Operation.MOVE(self.tasks, "line", done), draws["dispatcher"]])
        self.crew.commit([Operation.MOVE(self.tasks, "line", other), draws["crew"]])
        self.sync_nodes()

        page = self.crew.read_item_history(self.supplies, "hose", limit=2)
        self.assertEqual({change.device_name: change.ops[0] for change in page.changes}, draws)
        [creation] = self.crew.read_item_history(self.supplies, "hose", before=page.previous).changes
        self.assertEqual(creation.ops, [Operation.CREATE(self.supplies, "hose", {}, {"count": 10})])
        loser = "crew" if "line" in self.crew.read().boards[done] else "dispatcher"
        causes = [
            self.crew.find_conflict_cause(board, conflict)
            for board in (self.tasks, done, other)
            for conflict in self.crew.list_conflicts(board)
        ]
        summaries = [(cause.device_name, cause.other_ops) for cause in causes if cause is not None]
        self.assertEqual(summaries, [(loser, [draws[loser]])] * 3)

    def test_link_days_count_a_metered_sync_as_an_uplink(self) -> None:
        report = self.crew.sync(self.dispatcher.get_listen_address(), metered=True)
        links = [link for day in self.crew.list_link_days() for link in day.links]
        self.assertEqual({(link.peer_name, link.is_uplink) for link in links}, {("dispatcher", True)})
        self.assertGreaterEqual(sum(link.bytes_received for link in links), report.bytes_received)
        self.assert_error("invalid_request", lambda: self.crew.list_link_days(0))

    def test_a_sync_with_a_silent_peer_is_cancelled(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
            meeting = pool.submit(self.crew.sync, f"127.0.0.1:{server.getsockname()[1]}")
            with server.accept()[0]:
                self.assertEqual(self.crew.list_syncs(), [])
                self.crew.cancel_syncs()
                self.assert_error("cancelled", meeting.result)
        self.sync_nodes()

    def test_failures_have_the_codes_of_the_http_api(self) -> None:
        node = self.dispatcher
        self.assert_error("item_not_found", lambda: node.commit([Operation.DELETE(self.tasks, "missing")]))
        self.assert_error(
            "invalid_request", lambda: node.commit([Operation.DELETE("not a board id", "hose")])
        )
        self.assert_error("invalid_request", lambda: node.get_transaction_state("not an id"))
        self.assert_error("invalid_request", lambda: node.subscribe("not a cursor"))
        not_a_number = {"value": Value.FLOAT(float("nan"))}
        self.assert_error(
            "invalid_request", lambda: node.commit([Operation.SET(self.supplies, "hose", not_a_number)])
        )
        self.assert_error("board_not_replicated", lambda: self.crew.read([self.tasks]))
        subscription = node.subscribe()
        node.shutdown()
        self.assert_error("shutting_down", lambda: subscription.wait_for_change(CHANGE_TIMEOUT_MS))
        self.assert_error("shutting_down", lambda: node.create_board("Late"))

    def test_commits_from_threads_survive_a_restart_and_apply_once(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            ids = list(pool.map(lambda index: self.draw_hose(self.dispatcher, 1, str(index)), range(32)))
        self.dispatcher.shutdown()
        restarted = self.start_node("dispatcher")
        self.assertEqual(self.draw_hose(restarted, 1, "5"), ids[5])
        self.assertEqual(self.get_hose_count(restarted), 10 - 32)
        status = restarted.get_status()
        self.assertEqual((status.name, status.unforwarded_count), ("dispatcher", 33))
        self.assertEqual(json.loads(status.json)["active_board_count"], 2)

    def test_an_alert_reaches_a_subscriber_and_its_acknowledgement_the_sender(self) -> None:
        self.crew.change_replica_set(join=[self.tasks])
        subscription = self.crew.subscribe_to_alerts()
        self.assertIsNone(subscription.wait_for_alert(0))
        alert_id = self.dispatcher.send_alert([self.tasks], "Evacuate", request_id="1")
        self.assertEqual(self.dispatcher.send_alert([self.tasks], "Evacuate", request_id="1"), alert_id)
        self.assert_error("invalid_request", lambda: self.dispatcher.send_alert([self.tasks], "Stay", "1"))
        self.assertEqual(self.dispatcher.get_status().unarchived_alert_count, 1)
        self.sync_nodes()
        alert = subscription.wait_for_alert(CHANGE_TIMEOUT_MS)
        self.assertEqual([alert], self.crew.list_alerts())
        self.assertEqual(
            alert and (alert.id, alert.text, alert.device_name), (alert_id, "Evacuate", "dispatcher")
        )
        self.crew.acknowledge_alert(alert_id)
        self.sync_nodes()
        self.assertEqual(self.dispatcher.list_alerts()[0].acknowledged_by, ["crew"])
        self.assert_error("limit_exceeded", lambda: self.crew.send_alert([self.tasks], "x" * 1025))
        self.assert_error("invalid_request", lambda: self.crew.acknowledge_alert("1"))
        self.crew.change_replica_set(leave=[self.tasks])
        alert = subscription.wait_for_alert(CHANGE_TIMEOUT_MS)
        self.assertEqual(alert and (alert.id, alert.is_removed), (alert_id, True))

    def test_a_bundle_completes_a_join(self) -> None:
        self.crew.change_replica_set(join=[self.supplies])
        path = str(self.directory / "supplies.bundle")
        summary = self.dispatcher.export_bundle(path, [self.supplies], passphrase="secret")
        self.assertEqual(summary.board_count, 1)
        self.assert_error("wrong_passphrase", lambda: self.crew.import_bundle(path))
        self.assertEqual(self.crew.import_bundle(path, "secret").updated_board_count, 1)
        self.assertEqual(self.get_hose_count(self.crew), 10)
        self.assert_error("invalid_request", lambda: self.crew.import_bundle(path + ".missing"))

    def test_an_attachment_is_a_field_value_and_arrives_with_a_meeting(self) -> None:
        source, copy = self.directory / "map.pdf", self.directory / "copy.pdf"
        source.write_bytes(b"contour" * 20_000)
        blob = self.dispatcher.add_attachment(str(source))
        self.assertEqual((blob.size, blob.name), (140_000, None))
        blob.name = source.name
        self.dispatcher.commit([Operation.CREATE(self.tasks, "line", {"map": Value.BLOB(blob)}, {})])
        self.assertRegex(
            self.dispatcher.choose_attachment_field(self.tasks, "line"), "^attachment-[0-9a-f]{8}-1$"
        )
        self.crew.change_replica_set(join=[self.tasks])
        self.assertFalse(self.crew.save_attachment(blob.hash, str(copy)))
        self.sync_nodes()
        fields = self.crew.read([self.tasks]).boards[self.tasks]["line"].fields
        self.assertEqual(fields, {"map": Value.BLOB(blob)})
        self.assertTrue(self.crew.save_attachment(blob.hash, str(copy)))
        self.assertEqual(copy.read_bytes(), source.read_bytes())
        state = self.dispatcher.get_attachment_status(blob.hash).state
        self.assertEqual(state, ridgesync.AttachmentState.FORWARDED)
        self.assert_error("precondition_failed", lambda: self.dispatcher.remove_attachment(blob.hash))
        self.assert_error("invalid_request", lambda: self.crew.get_attachment_status("1"))

    def test_releasing_a_node_unlocks_its_data_directory(self) -> None:
        self.dispatcher.shutdown()
        node = Node(self.build_options("dispatcher"))
        with self.assertRaisesRegex(Failure, "in use"):
            Node(self.build_options("dispatcher"))
        del node
        self.assertEqual(self.get_hose_count(self.start_node("dispatcher")), 10)
