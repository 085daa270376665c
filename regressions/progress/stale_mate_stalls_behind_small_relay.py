"""Expected: a stale crew behind three relays becomes current through interrupted meetings (B2, R4, G13).
An undone fix: one of two tablets stays stale.
"""

from support.stale_crews import check_stale_crew

check_stale_crew(
    task_counts={"A": 28, "B": 37, "C": 28, "Z": 18},
    tablet_sets=["BC", "BC"],
    relay_sets=["Z", "Z", "Z"],
    current_relay_indexes=[0, 2],
    small_relay_indexes=[0],
    local_bytes=25_000,
    joined_names="C",
    written_names="",
    compacts_archive=False,
    joins_unknown_board=False,
)
