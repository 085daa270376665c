"""Expected: a stale crew behind three relays becomes current through interrupted meetings (B2, R4, G13).
Two relays are small, and the gateway lacks the history of the board that a stale tablet joins.
"""

from support.stale_crews import check_stale_crew

check_stale_crew(
    task_counts={"A": 27, "B": 14, "C": 13, "Z": 36},
    tablet_sets=["A", "AB"],
    relay_sets=["", "Z", "Z"],
    current_relay_indexes=[1],
    small_relay_indexes=[1, 2],
    local_bytes=25_000,
    joined_names="C",
    written_names="ABC",
    joiner_index=1,
)
