# Blocked joins kept a tablet from noticing that it was stale

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** Behind three relays, with meetings cut after 25 kB, a tablet with open joins was still behind after 100 round trips. 0.4.0 passes.

**Cause.** The joins waited for the tablet's own boards, and each meeting replaced their snapshots until it was cut. A tablet checks its lag only when a meeting counts, which needed an end of all urgent responses. So it never asked for its own boards.

**Fix.** For a tablet that lacks archived entries, a meeting with a relay also counts while it only replaces the snapshots of joins.

**Test.** `blocked_joins_keep_tablet_stale`.

**Cost.** None found. Of 160 random scenarios on real nodes, 6 stalled and [one](bug-blocked-join-fills-small-gateway.md) still does. The others differ by up to two round trips, in both directions.
