# CI measured link bytes while its builds overloaded the machine

**Found by** CI.

**How it showed.** `links/short_round_trip` failed once: a crew of five took 327 kB instead of 152 kB. All stages ran side by side.

**Cause.** That run has no trace. With random pauses of the nodes of up to 2 s, 4 of 60 runs exceeded the limit, and 1 of 60 with 0.4.0, in two ways.

1. A crew mate that does not confirm a claim within 500 ms leads too, as designed.
2. A tablet's own live reconnect takes the proxy's only connection. That session relays, unlike the case's, and downloads 240 kB after the crew is current. The case counts them if another tablet is slow. 0.4.0 downloads the same.

**Fix.** The engine and the case are unchanged. `.ci/run` runs its stages in four groups, and this suite alone in the last. A stall of the machine can still fail the case.

**Test.** That case.

**Cost.** A longer CI run.
