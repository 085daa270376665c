# A backlog of expiries took a meeting for every 230 deleted tasks

**Found by** the review of 0.6.0, with a delayed handshake.

**How it showed.** Two meetings after 1,000 deleted tasks were old enough, a join still downloaded 241 kB of their values instead of 2 kB.

**Cause.** An archive writes an entry of expiries once another device stores the previous one, and an entry had 8 KiB, at about 36 B for each task. A local link takes several in a meeting, through pushes and
its final check. An uplink takes one. So the expiry always progressed, but its rate depended on the link's class.

**Fix.** An entry has 32 KiB. The rate is still one entry for each meeting on an uplink, so a larger backlog takes more meetings, or `compact` on the archive.
Writing them without waiting was rejected: every catch-up that needs a later repair would download them all.

**Test.** `season/join_omits_deleted_values` of the suite outside the repository failed in each run with the delay, and passed 20 of 20 runs after the fix, half of them with it.

**Cost.** During a backlog, the tablet that takes custody downloads up to 32 KiB of operations instead of 8, before compression. Not measured.
