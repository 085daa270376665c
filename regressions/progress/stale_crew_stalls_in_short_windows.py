"""Expected: stale tablets behind three relays become current through interrupted meetings (B2, R10).
An undone fix: the tablets give the relays their outdated boards, and never finish a download.
"""

from support.stale_crews import check_stale_crew

check_stale_crew(
    task_counts={"A": 37, "B": 10, "C": 14, "Z": 36},
    tablet_sets=["BC", "AB", "AB"],
    relay_sets=["Z", "Z", "Z"],
    current_relay_indexes=[0, 1],
    small_relay_indexes=[1],
    local_bytes=25_000,
    joined_names="A",
    written_names="ABC",
)
