# The mirror of a device's own entries

> A second copy of a device's own entries.

## Problem

The audit's `damage` campaign sometimes ended with an acknowledged transaction on no disk, and its successors held back
for good: 2 of 48 seeds of 30 s on b39402b (821 damaged files). In both, the author's mirror had just been emptied.

## Causes

My guess was one cause that needs two damaged devices. Reading the code gave three, and a directed test lost data for
each. Two of them need damage on only one device.

| cause | fix |
|---|---|
| The mirror was emptied when the *visible* own entries were archived. After a rebuild the boards are joining, so no own entry is visible, and the condition held with nothing archived. | A trim keeps every unarchived own entry of the log, visible or not.  |
| A kill between the database commit and the append left the entry out of the mirror for ever. A retry with the same request id then acknowledged it. | Each start, and maintenance after a failed append, adds the unarchived entries and request ids that the mirror lacks. |
| The mirror was emptied at 64 KiB once one archive had the entries, so damage to author and archive destroyed every copy. | It is cut only above 16 MiB, to its latest 4 MiB: more than a tablet writes in a season. |

Appending before the commit was rejected: a recovery would then bring back refused transactions. Syncing the mirror
with each commit would double a commit's latency, and does not close the window of the second row.

With the three fixes together, 144 of 144 seeds pass (2,624 damaged files, 324,891 acknowledged transactions). I did not
find out which cause hit the two failed runs.

The audit then found two faults in my fix. Request ids were added only for missing entries, though a kill can fall
between the two records. And counting every own entry of the log in `unarchived_count` kept it above 0 for ever after a
restore, since peers return entries whose predecessors died with the disk.

## Entries on joining boards

A full disk dropped unarchived entries on a joining board as relay data, although the device was waiting for them
(campaign seed 20900). They now count as the device's own data, like those on active boards.
