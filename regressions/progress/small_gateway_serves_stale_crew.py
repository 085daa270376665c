"""Expected: a stale crew becomes current in the end through a gateway with room for one board at a time (B2, R10, G13).
0.6.0: it was still stale after 40 round trips. `blocked_join_fills_small_gateway` has the same fleet, and allows 15.
"""

from support import stale_crews

stale_crews.ROUND_TRIP_COUNT = 40
stale_crews.check_stale_crew(
    task_counts={"A": 31, "B": 20, "C": 33, "Z": 35},
    tablet_sets=["B", "A", "BC"],
    relay_sets=["Z", "Z", ""],
    current_relay_indexes=[],
    small_relay_indexes=[2],
    local_bytes=25_000,
    joined_names="CZ",
    written_names="A",
)
