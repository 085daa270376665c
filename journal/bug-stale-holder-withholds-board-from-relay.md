# A stale tablet could not join an equally stale holder's board through a fresh relay

**Found by** an independent model tester, as a lead.

**How it showed.** Both tablets were beyond the relay's retention period. The board was still joining after six round trips.

**Cause.** A stale tablet that has heard of an archive within four days gives relays no snapshots. With its own entries they would count as the latest, and [keep later ones out of a full relay](relay-budget.md).

**Fix.** A stale holder serves relays like any other. A first attempt [stalled stale crews](bug-stale-mate-restarts-carried-snapshot.md) and was undone. Now a relay
[mixes no pieces across a gap](bug-mixed-snapshot-is-never-replaced.md), ranks snapshots by their archived entries alone, and lets [rejected ones](bug-small-relays-delay-delivery.md) give way.
Serving them without those rules stalls 21 of 200 seeds of `meetings/stale_crews.rs`. With them none of 3,000 stalls.

**Test.** `stale_holder_withholds_board_from_relay`, and `a_stale_tablet_gives_a_relay_its_snapshot_for_a_joiner`, which replaces the test that required the withholding.

**Cost.** A relay also downloads a stale crew's boards from that crew. Not measured.
