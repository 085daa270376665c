"""Expected: a stale tablet behind three relays becomes current through interrupted meetings (B2, R4, G13).
Without the fix: its blocked joins fill every meeting, so it never notices that it is stale.
"""

from support import stale_crews

stale_crews.ROUND_TRIP_COUNT = 100
stale_crews.check_stale_crew(
    task_counts={"A": 21, "B": 32, "C": 27, "Z": 29},
    tablet_sets=["B"],
    relay_sets=["", "Z", "Z"],
    current_relay_indexes=[],
    small_relay_indexes=[],
    local_bytes=25_000,
    joined_names="ACZ",
    written_names="Z",
)
