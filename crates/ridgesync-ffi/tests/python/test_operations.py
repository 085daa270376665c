"""Enrollment by request, backups, access groups and assignments."""

import tempfile
import unittest
from pathlib import Path

import ridgesync
from ridgesync import Node, NodeOptions


class OperationsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.fleet_directory = str(self.directory / "fleet")
        ridgesync.init_fleet(self.fleet_directory)

    def start_node(self, name: str) -> Node:
        options = NodeOptions(
            data_directory=str(self.directory / name),
            listen_address="127.0.0.1:0",
            is_discovery_enabled=False,
        )
        node = Node(options)
        self.addCleanup(node.shutdown)
        return node

    def test_restricted_board_needs_a_grant(self) -> None:
        ridgesync.enroll_device(self.fleet_directory, str(self.directory / "crew"), "crew")
        crew = self.start_node("crew")
        self.assertEqual(crew.list_access_groups(), [])
        with self.assertRaisesRegex(ridgesync.RidgesyncError, "board_forbidden"):
            crew.create_board("Patients", access_group="medical")
        self.assertTrue(
            ridgesync.export_certificate(str(self.directory / "crew")).startswith("ridgesync-certificate")
        )

    def test_follower_joins_the_assigned_boards(self) -> None:
        for name in ("dispatcher", "tablet"):
            ridgesync.enroll_device(self.fleet_directory, str(self.directory / name), name)
        dispatcher, tablet = self.start_node("dispatcher"), self.start_node("tablet")
        crew, tasks = dispatcher.create_board("Crew 12"), dispatcher.create_board("Tasks")
        dispatcher.change_assignment(crew, add=[tasks])
        tablet.follow_assignments([crew])
        self.assertTrue(tablet.sync(dispatcher.get_listen_address()).complete)
        self.assertEqual(set(tablet.read().boards), {crew, tasks})
        self.assertEqual([found.boards for found in tablet.list_assignments().assignments], [[tasks]])

    def test_spare_gets_the_boards_of_another_tablet_and_its_backup_has_them(self) -> None:
        index = ridgesync.enroll_device(self.fleet_directory, str(self.directory / "crew"), "crew")
        crew = self.start_node("crew")
        board = crew.create_board("Division A")

        request = ridgesync.request_enrollment(str(self.directory / "spare"), "spare")
        approval = ridgesync.approve_enrollment(
            self.fleet_directory, request, crew.list_device_boards(index) or []
        )
        self.assertNotEqual(ridgesync.complete_enrollment(str(self.directory / "spare"), approval), index)
        spare = self.start_node("spare")
        self.assertTrue(spare.sync(crew.get_listen_address()).complete)

        self.assertGreater(spare.create_backup(str(self.directory / "backup")), 0)
        self.assertEqual(list(self.start_node("backup").read().boards), [board])
