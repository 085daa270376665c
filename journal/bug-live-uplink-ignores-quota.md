# A live uplink carried relay data without bound after its quota

**Found by** an independent model tester of the core.

**How it showed.** A courier with a quota of 50 kB received 600 kB on a live, metered session.

**Cause.** The quota stopped only the device's requests. The peer pushed new entries by the `relay` of its `Hello`.

**Fix.** A device says when it stops or resumes relaying, by a new message that 0.4.0 skips. A peer of 0.4.0 still pushes.

**Test.** `live_uplink_ignores_quota`.

**Cost.** 3 bytes at each change.
