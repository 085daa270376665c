"""The log callback."""

import queue
import subprocess
import sys
import tempfile
import threading
import unittest
from collections.abc import Callable
from pathlib import Path

import ridgesync
from ridgesync import LogLevel, LogRecord, Node, NodeOptions

# It only keeps a failing test from hanging.
TIMEOUT_S = 120
MAX_QUEUED_RECORD_COUNT = 1024
# Other modules can log at any time, for example when a process dials the node's port.
TESTED_TARGETS = ("ridgesync::node::peer", "ridgesync_ffi::logging")

EXITING_PROGRAM = """
import sys, threading, ridgesync
class Logger(ridgesync.Logger):
    def log(self, record):
        has_logged.set()
        node.notify_network_changed()
has_logged = threading.Event()
options = ridgesync.NodeOptions(
    data_directory=sys.argv[1], listen_address="127.0.0.1:0", is_discovery_enabled=False
)
node = ridgesync.Node(options)
ridgesync.set_logger(Logger(), ridgesync.LogLevel.INFO)
node.notify_network_changed()
has_logged.wait()
"""

# The logger's loop stands for retries of an upload to a log server that is unreachable.
UNENDING_LOGGER_PROGRAM = """
import sys, threading, time, ridgesync
class Logger(ridgesync.Logger):
    def log(self, record):
        if sys.argv[2] == "replaces_itself":
            ridgesync.set_logger(None, ridgesync.LogLevel.ERROR)
        has_logged.set()
        while True:
            time.sleep(0.0001)
has_logged = threading.Event()
options = ridgesync.NodeOptions(
    data_directory=sys.argv[1], listen_address="127.0.0.1:0", is_discovery_enabled=False
)
node = ridgesync.Node(options)
ridgesync.set_logger(Logger(), ridgesync.LogLevel.INFO)
node.notify_network_changed()
has_logged.wait()
node.shutdown()
"""


class QueueLogger(ridgesync.Logger):
    """Queues each record of `TESTED_TARGETS`, and then runs `after_record`."""

    def __init__(self, after_record: Callable[[], object]) -> None:
        self.records: queue.Queue[LogRecord] = queue.Queue()
        self.after_record = after_record

    def log(self, record: LogRecord) -> None:
        if record.target.startswith(TESTED_TARGETS):
            self.records.put(record)
            self.after_record()

    def get_record(self) -> LogRecord:
        return self.records.get(timeout=TIMEOUT_S)


class LoggingTest(unittest.TestCase):
    """`notify_network_changed` writes one record of level INFO."""

    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data_directory = directory / "crew"
        ridgesync.init_fleet(str(directory / "fleet"))
        ridgesync.enroll_device(str(directory / "fleet"), str(self.data_directory), "crew")
        self.node = self.start_node()
        self.addCleanup(ridgesync.set_logger, None, LogLevel.ERROR)

    def start_node(self) -> Node:
        options = NodeOptions(
            data_directory=str(self.data_directory), listen_address="127.0.0.1:0", is_discovery_enabled=False
        )
        node = Node(options)
        self.addCleanup(node.shutdown)
        return node

    def set_logger(self, level: LogLevel, after_record: Callable[[], object] = lambda: None) -> QueueLogger:
        logger = QueueLogger(after_record)
        ridgesync.set_logger(logger, level)
        return logger

    def test_a_warning_arrives_with_its_values_and_lower_levels_do_not(self) -> None:
        logger = self.set_logger(LogLevel.WARN)
        self.node.notify_network_changed()
        self.node.shutdown()
        (self.data_directory / "saved-peers").write_text("damaged")
        self.start_node()
        record = logger.get_record()
        self.assertEqual((record.level, record.target), (LogLevel.WARN, "ridgesync::node::peer_file"))
        self.assertRegex(
            record.message, r'^the saved peers are not dialed.* error="cannot load .*saved-peers'
        )

    def test_a_logger_may_write_stop_the_node_and_throw(self) -> None:
        def write_and_throw() -> None:
            self.node.create_board("From the logger")
            self.node.shutdown()
            raise ValueError("the logger has failed")

        logger = self.set_logger(LogLevel.INFO, write_and_throw)
        for _ in range(2):
            self.node.notify_network_changed()
        for _ in range(2):
            logger.get_record()
        self.assertEqual([board.name for board in self.start_node().list_boards()], ["From the logger"])

    def test_a_blocked_logger_delays_no_call_and_learns_what_it_has_missed(self) -> None:
        may_continue = threading.Event()
        self.addCleanup(may_continue.set)
        logger = self.set_logger(LogLevel.INFO, may_continue.wait)
        self.node.notify_network_changed()
        logger.get_record()
        written_count = MAX_QUEUED_RECORD_COUNT + 7
        for _ in range(written_count):
            self.node.notify_network_changed()
        self.node.create_board("Meanwhile")
        self.node.shutdown()
        may_continue.set()
        dropped_count = int(logger.get_record().message.partition("dropped_count=")[2])
        self.assertGreaterEqual(dropped_count, 7)
        messages = {logger.get_record().message for _ in range(written_count - dropped_count)}
        self.assertEqual(messages, {"the network has changed ended_session_count=0"})

    def test_a_logger_may_replace_itself(self) -> None:
        second = QueueLogger(lambda: None)

        def replace_logger() -> None:
            ridgesync.set_logger(second, LogLevel.INFO)
            self.node.notify_network_changed()

        first = self.set_logger(LogLevel.INFO, replace_logger)
        self.node.notify_network_changed()
        second.get_record()
        self.assertEqual(first.records.qsize(), 1)

    def test_a_program_exits_while_its_logger_is_busy(self) -> None:
        self.node.shutdown()
        command = [sys.executable, "-I", "-c", EXITING_PROGRAM, str(self.data_directory)]
        subprocess.run(command, check=True, timeout=TIMEOUT_S)

    def test_a_program_exits_although_its_logger_never_returns(self) -> None:
        self.node.shutdown()
        for mode in ("replaces_itself", "blocks"):
            with self.subTest(mode=mode):
                arguments = ["-I", "-c", UNENDING_LOGGER_PROGRAM, str(self.data_directory), mode]
                subprocess.run([sys.executable, *arguments], check=True, timeout=TIMEOUT_S)
