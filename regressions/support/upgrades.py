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


def use_release_0_5():
    """Makes later commands and starts use REGRESSION_0_5_BINARY, which is release 0.5.0. It syncs with 0.4.0."""
    support.fleet.BINARY = os.environ["REGRESSION_0_5_BINARY"]


def use_release_0_6():
    """Makes later commands and starts use REGRESSION_0_6_BINARY, which is release 0.6.0."""
    support.fleet.BINARY = os.environ["REGRESSION_0_6_BINARY"]


def use_release_0_7():
    """Makes later commands and starts use REGRESSION_0_7_BINARY, which is release 0.7.0."""
    support.fleet.BINARY = os.environ["REGRESSION_0_7_BINARY"]


def use_binary_under_test():
    """Makes later commands and starts use the binary under test."""
    support.fleet.BINARY = BINARY


def upgrade_nodes(*nodes, signal_number=signal.SIGTERM, use_release=use_binary_under_test):
    """Calls `use_release`, then stops each of `nodes` with `signal_number` and starts it."""
    use_release()
    for node in nodes:
        node.kill(signal_number)
        node.start()
