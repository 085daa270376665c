"""Expected: stale tablets behind three relays become current through interrupted meetings (B2, R10).
An undone fix: the tablets give the relays their outdated boards, and no later snapshot passes the two small ones.
"""

from support.stale_crews import check_stale_crew

check_stale_crew(
    task_counts={"A": 34, "B": 19, "C": 10, "Z": 15},
    tablet_sets=["A", "AB", "BC"],
    relay_sets=["Z", "", "Z"],
    current_relay_indexes=[0, 1, 2],
    small_relay_indexes=[0, 1],
    local_bytes=1 << 20,
    joined_names="",
    written_names="",
)
