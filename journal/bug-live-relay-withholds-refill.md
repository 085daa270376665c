# A live relay did not upload an entry that its archive had lost

**Found by** an independent model tester of the core.

**How it showed.** A relay in a live session with a restored archive got the lost entry whole, and had not uploaded it after 700 s.

**Cause.** The archive's inventory counts every archived entry as stored, so the entry was neither pushed nor announced.

**Fix.** A new entry that the archive has reported as missing makes an inventory due.

**Test.** `regressions/progress/live_relay_withholds_refill.py`.

**Cost.** At most one inventory in 30 s on an uplink during a refill. Not measured.
