# Open: a resumed transfer with a large item needs windows of 6 kB

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** 700 windows of 5 kB did not complete it. 0.4.0 completes it at that size if the item compresses well.

**Cause.** Not confirmed. Each window received 4,297 bytes, so the first TLS record with chunks of 2 KiB probably never arrives whole.

**Fix.** None, and none has been tried. The resumable frames of K48 stay, since 0.4.0 stalls in any window that is shorter than the compressed item.

**Test.** `resumed_transfer_stalls_in_5_kb_windows`, an expected failure.

**Cost.** None.
