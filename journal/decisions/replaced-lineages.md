# Lineages after a reboot

> A lineage continues through a reboot, and a restored directory tells the fleet which lineages it has replaced.

## Problem

A directory has an own copy of a request, reboots, and receives another copy with a later time. Either it has retried with a slow clock, or it has the first commit and has returned as a snapshot.
Its files [are equal in both](repeated-requests.md#a-wrong-clock-and-a-restart). The rule guessed from whether a detected restore had begun the lineage, which was wrong in three histories:

1. A once-restored directory returns after a backup has repeated its request.
2. The same with an upgraded directory, whose record does not say whether it was restored.
3. A rollback looks like a restart, the retry has a slow clock, and a reboot follows. Release 0.6.0 was right here.

The earlier proof looked only at the returning directory. The *other* one often knows: it has detected its own restore, and its files name the lineage that it came from.

## Options

| option | result |
|---|---|
| Read the record of 0.6 as never restored | Rejected on paper. It fixes 2, and loses the slow retry of a tablet that was restored under 0.6. |
| Count restores, and rank by that count | Rejected on paper. An older backup has a lower count and the later commit. |
| Take the earlier lineages from the store's writers | Rejected on paper. A backup from before a lineage's first commit has none of them. |
| A notice for each reboot | Rejected on paper. Each device would keep one for each boot of 4,000 others. |
| **A notice for each lineage that a restore has replaced** | Chosen |

A new lineage lists the one in the token and those in its files, so a backup now includes them. With its first `request_id` it issues a `ReplacedLineage` notice for each, which precedes that entry.
An own copy is proven to be the retry if the token has been continuous since its commit, or if its lineage continues and no such notice names it.

## Cost

- Up to four notices for each restore that is followed by a `request_id`, on every device for good. 8 more bytes for each own writer.
- The choice changes in two histories that were right. Each is the mirror image of one above, with equal files and entries, so no rule gets both:
  - Of 3: the file system is rolled back, the request is repeated, and it is rolled forward, each with a reboot. Neither directory detects anything, and the retry counts, as in 0.6.0.
  - Of 1: the restored backup has the first commit, the once-restored directory returns after a reboot and retries with a slow clock, and it reboots again. The clocks then decide.

## Left

If the first commit and the snapshot are of one boot, the first of those histories could be told apart. Each retry would have to name its earlier boots. That was not built.
