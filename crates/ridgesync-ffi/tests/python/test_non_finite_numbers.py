"""NaN, the usual missing value of pandas and NumPy, and the infinities as operands."""

import math
import tempfile
import unittest
from pathlib import Path

import ridgesync
from ridgesync import Condition, ItemQuery, Node, NodeOptions, Operation, Query, RidgesyncError, Value


class NonFiniteNumbersTest(unittest.TestCase):
    def test_a_filter_and_a_condition_refuse_them(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ridgesync.init_fleet(str(directory / "fleet"))
        ridgesync.enroll_device(str(directory / "fleet"), str(directory / "crew"), "crew")
        options = NodeOptions(
            data_directory=str(directory / "crew"), listen_address="127.0.0.1:0", is_discovery_enabled=False
        )
        node = Node(options)
        self.addCleanup(node.shutdown)
        board = node.create_board("Division B")
        node.commit([Operation.CREATE(board, "task", {"crew": Value.INT(4)}, {})])
        self.assertEqual(node.find_items(board, ItemQuery(filter={"crew": Value.FLOAT(7.5)})).items, [])
        for number in (math.nan, math.inf, -math.inf):
            with self.assertRaisesRegex(RidgesyncError, "invalid_request"):
                node.find_items(board, ItemQuery(filter={"crew": Value.FLOAT(number)}))
            with self.assertRaisesRegex(RidgesyncError, "invalid_request"):
                node.find_rows(Query(conditions=[Condition.EQ("crew", Value.FLOAT(number))]))
