# A resumed transfer with a large item needed windows of 6 kB

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** 700 windows of 5 kB did not complete it. 0.4.0 completes it at that size if the item compresses well.

**Cause.** Two chunks of 2 KiB shared a TLS record, which never arrived whole after the handshake.

**Fix.** In each session the chunks of a frame double from 512 B to 2 KiB, and on an uplink each has its own record. That holds for all chunked frames, so also for large entries and snapshots.

**Test.** `resumed_transfer_stalls_in_5_kb_windows`.

**Cost.** On an uplink, one more record header of 22 B per 4 KiB of chunks.
