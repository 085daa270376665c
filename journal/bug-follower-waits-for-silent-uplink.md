# A follower left its relay data to a served leader whose uplink was silent

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** After a leader's first download, its satellite link went silent. A join behind a follower with a working uplink took 100 s.

**Cause.** Only a leader in its first download withdrew its claim after 15 s of silence.

**Fix.** A leader offers no relay data while any of its requests has been open for 15 s without a byte.

**Test.** `regressions/progress/follower_waits_for_silent_uplink.py`.

**Cost.** Not measured.
