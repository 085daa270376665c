# A tablet whose process stalled during its claim downloaded beside its leader

**Found by** CI, [as a chance failure](../checks.md#ci-overloads-link-cases) of `links/short_round_trip`.

**How it showed.** A crew took 327 kB instead of 152 kB.

**Cause.** After a stall of 500 ms, the claim's timeout had passed. The session on the uplink then led, before the local session had read the mate's claim from its socket.

**Fix.** The last quarter of the timeout starts at the poll that finds the first three quarters over, so a tablet always has 125 ms to read what has arrived.
If the local network itself is silent for 500 ms, both still lead: neither can tell that from a mate that has left.

**Test.** `a_tablet_that_stalls_during_its_claim_follows_the_mate_that_leads_meanwhile`. Without the fix the follower's uplink carries 98 kB, and with it under 10 kB.

`links/short_round_trip` then passed 20 of 20 runs on a loaded machine. CI still skips it, since its second cause is a race in the case: a tablet's own reconnect can take the proxy's only connection.
CI runs [a copy without that race](../../decisions/restored-tests.md#the-crews-download-at-a-short-round-trip).

**Cost.** None without a stall.
