# A stale tablet cannot join an equally stale holder's board through a fresh relay

**Found by** an independent model tester, as a lead.

**How it showed.** Both tablets were beyond the relay's retention period. The board was still joining after six round trips.

**Cause.** A stale tablet that has heard of an archive within four days gives relays no snapshots. With its own entries they would count as the latest, and [keep later ones out of a full relay](relay-budget.md).

**Fix.** Open. Serving them, with snapshots ranked by their archived entries alone, was undone: it [stalled stale crews for good](bug-stale-mate-restarts-carried-snapshot.md), which is worse than this wait of up to four days.
A second attempt, in commit `2c0807c`, also kept relays from [mixing pieces](bug-mixed-snapshot-is-never-replaced.md). It [stalled crews that keep writing](bug-stale-crew-stalls-in-short-windows.md), and is undone too.

**Test.** `stale_holder_withholds_board_from_relay` is expected to fail.

**Cost.** None.
