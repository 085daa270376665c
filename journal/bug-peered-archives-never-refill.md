# K37: two peered archives never refilled through relays

**Found by:** independent model testers of replication and of operations.

**Symptom:** After the loss of a disk whose entries the other archive lacked too, both archives held back every later edit of the
author.

**Cause:** An archive with a session to another archive asked relays for nothing. In a live session, a request that changed within
a minute was also not sent until the next change of the state, and a relay did not ask its other peers for a new request's
entries.

**Fix:** An archive asks for all that it lacks and no connected archive shows, and repeats that every minute. A changed request
starts a round of relay data in each live session. The first version also asked for what the other archive had, and an independent
model tester showed that a new archive then filled every uplink (`progress/second_archive_fills_uplinks`).

**Test:** `progress/paired_archives_never_refill`, `progress/two_archives_never_refill_through_relays`, and
`tests/meetings/refills.rs`.

**Cost:** Not measured.
