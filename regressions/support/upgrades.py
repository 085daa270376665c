"""Switches `support.fleet` between the released binaries and the binary under test."""

import os
import signal

import support.fleet
from support.case import BINARY


def use_previous_release():
    """Makes later commands and starts use REGRESSION_PREVIOUS_BINARY, which is release 0.3.0."""
    support.fleet.BINARY = os.environ["REGRESSION_PREVIOUS_BINARY"]


def use_release_0_4():
    """Makes later commands and starts use REGRESSION_0_4_BINARY, which is release 0.4.0."""
    support.fleet.BINARY = os.environ["REGRESSION_0_4_BINARY"]


def use_binary_under_test():
    """Makes later commands and starts use the binary under test."""
    support.fleet.BINARY = BINARY


def upgrade_nodes(*nodes, signal_number=signal.SIGTERM):
    """Switches to the binary under test, then stops each of `nodes` with `signal_number` and starts it."""
    use_binary_under_test()
    for node in nodes:
        node.kill(signal_number)
        node.start()
