# A stale tablet could not join an equally stale holder's board through a fresh relay

**Found by** an independent model tester, as a lead.

**How it showed.** Both tablets were beyond the relay's retention period. The board was still joining after six round trips.

**Cause.** A stale tablet that had heard of an archive within four days gave relays no snapshots. With its own entries they had counted as the latest, and [kept later ones out of a full relay](relay-budget.md).

**Fix.** It serves them, and only [continues no partial one](bug-stale-mate-restarts-carried-snapshot.md) in that time. Senders and relays rank snapshots by their archived entries alone, so a stale holder's is the first to give way.

**Test.** `stale_holder_withholds_board_from_relay`, `a_stale_tablet_gives_a_relay_its_snapshot_for_a_joiner` and `the_snapshots_of_a_stale_crew_mate_keep_no_later_ones_out_of_a_relay`.

**Cost.** A relay can download a stale tablet's boards for a crew mate that cannot use them. The 45 chains of the last test take as many round trips as with the old rule.
