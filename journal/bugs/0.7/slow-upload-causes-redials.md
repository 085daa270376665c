# Slow uploads made tablets redial again and again

**Found by** an independent model tester of the core, on real nodes. 0.6.0 has no redial.

**How it showed.** Thirty tablets uploaded 30 kB each over one link of 20 kB/s with a TCP proxy. They took 185 connections, 1.55 MB and 72 s, where 0.6.0 took 30, 0.98 MB and 48 s.

**Cause.** The dialer's probe queues behind its own upload. The listener acknowledged only after 3 or 32 KiB of whole frames, and saw nothing of an incomplete TLS record. The proxy had acknowledged every TCP segment.

**Fix.** The listener of an uplink compares its socket's byte counts twice a second. Unanswered bytes get an acknowledgement after 1.5 s of its own silence.

**Test.** `progress/slow_upload_causes_redials`. Without the fix its four meetings take 16 connections.

**Cost.** One short frame every 1.5 s during a slow upload, and a timer for each accepted uplink. Not measured.
