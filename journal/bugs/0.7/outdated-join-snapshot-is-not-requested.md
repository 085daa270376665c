# A stale tablet does not ask for a board that it joined

**Fixed in 0.8.** Found by the audit's campaign `gateways` from 0.4.0, [once in 25 runs](../../decisions/upgrade-audits.md#an-open-join-after-four-round-trips). Release 0.6.0 has it too.

**How it showed.** A tablet behind a relay and a courier became current twice in four round trips, and still joined a board of 2 kB.

**Cause.** A stale tablet leaves its usable snapshots out of its join request. It checked only those of active boards against the minimum cut, so any snapshot of a joining board counted as usable.
This one had 174 of 1,534 archived entries, and no relay had the history between. Relays therefore did not fetch the board until the rebase was over, and dropped a current snapshot of it when the tablet became stale again.

**The attempt** is in af94afae: `find_lacking_snapshots` checked the snapshots of all needed boards, and the case passed.

**It was undone.** A tester showed that the relay then copies the tablet's own outdated snapshots, and replaces them repeatedly over its uplink. The active boards were current after 13 round trips and 740 kB, instead of 1 and 291 kB.
The old bug costs a join one round trip.

**Fix.** The attempt, and on an uplink a gateway asks first for the requested boards that no device joins. The active boards had waited behind the joining ones, which a stale tablet cannot show anyway.

Withholding the outdated snapshots from relays was tried first, and did not help: the relay had copied them in the meeting in which the tablet became stale.

**Cost.** Relays carry the joining boards during the rebase. With short windows, replacing a copied snapshot still brings one board in each window, where a first download brings 1.4.

**Tests.** `progress/outdated_join_snapshot_is_not_requested`, and `progress/outdated_join_snapshots_keep_tablet_stale`, which fails with the attempt alone.
