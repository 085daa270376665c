"""Expected: a stale crew becomes current through a gateway with room for one board at a time (B2, R10, G13).
Open: the gateway's prefetching stalls, and the bundles that replace it mostly take more than these 15 round trips.
"""

from support.stale_crews import check_stale_crew

# About one fleet in seven meets the limit by chance. It must hold in each attempt.
for _ in range(10):
    check_stale_crew(
        task_counts={"A": 31, "B": 20, "C": 33, "Z": 35},
        tablet_sets=["B", "A", "BC"],
        relay_sets=["Z", "Z", ""],
        current_relay_indexes=[],
        small_relay_indexes=[2],
        local_bytes=25_000,
        joined_names="CZ",
        written_names="A",
    )
