"""Scripted cases, for the promises that a random run cannot reach or judge."""

# Importing a module registers its cases.
from . import (  # noqa: F401
    clocks,
    limits,
    live_sessions,
    local_api,
    mirror,
    notices,
    recovery,
    relays,
    repairs,
    summaries,
    upgrades,
    windows,
)
from .support import CASES

__all__ = ["CASES", "SLOW_CASES", "UPGRADE_CASES"]

# These take up to a minute each, so the quick mode omits them.
SLOW_CASES = {
    "cut-summaries",
    "join-beside-leader",
    "merged-item-above-frame-limit",
    "repair-share-lost-with-archive",
    "repair-shares-after-restored-archive",
    "shared-slow-link",
}
# These start on `--previous-binary`.
UPGRADE_CASES = {"previous-protocol"}
