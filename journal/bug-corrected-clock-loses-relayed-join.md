# A relayed join was ignored after a fast clock was corrected

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** The join took a second round trip.

**Cause.** Since [a request no longer advances the clock](bug-join-request-advances-clock.md), its version fell once the previous request had expired on its own device.

**Fix.** The latest version is durable.

**Test.** `corrected_clock_loses_relayed_join`.

**Cost.** Not measured.
