# The boards of a stale gateway kept later snapshots out for good

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, with seed 30923.

**How it showed.** Two stale tablets behind three relays were still stale after 200 round trips.

**Cause.** The first relay was a stale gateway with room for one board. Its board was too old for the tablet that asked for it, and counted as awaited, so no other snapshot fitted.
The gateway at the archive was full of another requested board, which could not move on, and so it never fetched the replacement.

**Fix.** Like an outdated snapshot, a stale gateway's board gives way to the requested snapshots of a peer that is not stale. The older of the two is dropped.

**Test.** `the_boards_of_a_stale_gateway_give_way_to_later_snapshots`.

**Cost.** A full, stale gateway can drop a board that a still staler tablet could have used.
