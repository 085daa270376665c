"""Scripted cases, for the promises that a random run cannot reach or judge."""

# Importing a module registers its cases.
from . import (  # noqa: F401
    archives,
    chains,
    clocks,
    durability,
    joins,
    limits,
    links,
    live_sessions,
    local_api,
    mirror,
    notices,
    recovery,
    relays,
    repairs,
    sessions,
    summaries,
    upgrades,
    windows,
)
from .support import CASES

__all__ = ["CASES", "SLOW_CASES", "UPGRADE_CASES"]

# These take up to two minutes each, so the quick mode omits them.
SLOW_CASES = {
    "crashes-during-bulk-transfer",
    "cut-summaries",
    "join-beside-leader",
    "merged-item-above-frame-limit",
    "refill-in-causal-order",
    "repair-share-lost-with-archive",
    "repair-shares-after-restored-archive",
    "satellite-stall",
    "shared-slow-link",
    "silent-link",
}
# These start on `--previous-binary`.
UPGRADE_CASES = {
    "previous-protocol",
    "upgrade-during-transfers",
    "upgrade-on-full-disk",
    "upgraded-task-with-reused-id",
    "upgraded-tasks",
}
