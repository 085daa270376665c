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

## Second version

[An independent reading](independent-reading-0.7.md) showed that both mirror images need one more reboot than stated above. A tester showed that a continuous token proves nothing about a backup on spare hardware.
So the notice now says what its issuer knows:

| `Replacement` | issued if | an own copy of that lineage is proven to be the retry if |
|---|---|---|
| `AfterPeriod(p)` | The token named that lineage and its period `p`, and the issuer has not rebooted since. | Its token has been continuous, or `p` is one of the four periods before its commit. |
| `OnSameHost` | The same, after a reboot of the issuer | Its token has been continuous. |
| `Unverified` | Only the files named that lineage. | Never |

Every notice about the lineage must allow the proof.

| option | result |
|---|---|
| Count the boots of a lineage, and name the count | Rejected on paper. A rollback repeats counts, so a directory that is rolled forward seems to follow the notice. |
| Let a continuous token override a notice that was known at the commit | Rejected on paper. A second use of the spare issues an equal notice, and the first commit is void again. |
| Tell a spare from a reboot by the machine id | Rejected on paper. Tablets from one image can share it, so only a difference is evidence. |
| Prove nothing after a reboot unless a restore began the lineage | Rejected on paper. It is the former rule, and loses history 3. |
| Prove nothing if the first entry of the other writer causally follows that of the own one, since runs do not overlap | Built with `select_outside_past`, and removed. It broke no case, but the case below still failed, although its retry is the first entry of the next writer. An unverified guess: the retry arrives trimmed, without dependencies, so the proof would have to wait for the whole entry. It would not cover a snapshot from an earlier run. |
| A tag on each request that names the previous boot | Not built. It would fix what is left below, for about 8 bytes in each such transaction. |

**Cost.** Up to 11 bytes more in a notice, one more notice for each restore, and up to 32 bytes more for each own writer, all by counting.
One history that was right now depends on the clocks. A backup starts after a reboot and makes the first commit. The replaced directory returns as a snapshot and retries with a slow clock.
Its files and entries equal those of a spare that repeats a request, which needs no wrong clock and no snapshot. Release 0.6.0 was right in the former and wrong in the latter.
The former is `safety/slow_retry_after_rebooted_backup_counts`, an expected failure.

## Left

`safety/rolled_forward_snapshot_makes_retry_count` is open. Its first commit and its earlier snapshot are of one boot, so either of the last two options could tell.

A disk that moves to other hardware leaves its token behind. A backup that later starts on the first machine, in the same boot, then names a period that has successors. This was found by reading, and not run.
