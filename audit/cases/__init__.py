"""Scripted cases, for the promises that a random run cannot reach or judge."""

# Importing a module registers its cases.
from . import clocks, limits, live_sessions, local_api, notices, recovery, relays, windows  # noqa: F401
from .support import CASES

__all__ = ["CASES", "SLOW_CASES"]

# These take up to a minute each, so the quick mode omits them.
SLOW_CASES = {"join-beside-leader", "shared-slow-link", "merged-item-above-frame-limit"}
