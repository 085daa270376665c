# Small meetings never measure an undeclared uplink

**Found by** an independent model tester of the core.

**How it showed.** On a link of 20 kB/s with under 25 kB of new fleet history in each meeting, a tablet downloaded all of that history: 259 kB in 16 meetings, against about 90 kB that are promised. No data is lost.

**Cause.** A measurement needs 1.5 s of data within one session, and the history is left out only after one.

**Fix.** Open. Commit `b117be0` added up the samples of consecutive slow sessions, which passed the test. It [took a slow disk for an uplink](bug-slow-disk-makes-link-uplink.md), and is undone. A shorter measurement would take a busy Wi-Fi peer for an uplink, which then carries less. Declaring the link metered avoids it, and one meeting with more history ends it.

**Test.** `short_meetings_still_download_foreign_history_on_an_undeclared_uplink` in `tests/meetings/uplinks.rs`, which is expected to panic.

**Cost.** None.
