# Epochs and the sealer

> Archives keep slot versions at a hash chain of archived cuts, and follow the longest chain. There are no batches, and no record is trusted.

## Problem

On 0.7.0, 2,000 returning tablets wait half of their time for the archives' planners, which take nearly a CPU second each. The review of 0.7.0 designed
*epoch deltas*, with 13 rules. This entry is the archive's side: which cuts are epochs, how archives agree on them, and what sealing costs.
[The manual](../../docs/internals/epochs.md) describes the result. `Tuning::uses_epochs` stays off until deltas have beaten transfers at full size,
and have withstood an independent test on real nodes.

A delta must be a function of its request and its last epoch, so that another archive continues it at a byte offset. But a slot's bytes depend on the order in which
entries were applied: the review's model got other bytes in 7% of its epochs when it sealed the same cut in one pass. So archives must agree on the whole sequence of cuts.

## Batches, or cuts

| option | verdict |
|---|---|
| Each archive numbers batches of uploads and of repairs, each batch names those that it depends on, and an epoch names the last ones (the review) | Not built. It needs two sequences in the writer, their dependencies, renumbering after a restore, and deduplication by dot. |
| **A record has the cut itself, coded against its parent's** | Built. 1.1 kB for 15 minutes of 4,000 tablets, and 0.3 kB for a second of the burst. |

Batches were to give a small record, a closed cut, and uploads that do not wait for a second copy of the repairs (rule 6). `visible ∩ archived` of any flushed view
already is such a cut, and the codec of sets makes it small. The writer, the state and the journal did not change at all.

The cluster's design does not need them either. "Each entry is received once" is a rule for `announce/replication.rs`: push only the entries that did not come from another archive.
Applying by boards in parallel is `epochs/application.rs`, which takes any list of cuts.

## Agreement

| question | options | choice |
|---|---|---|
| What the id covers | The record alone; or also the sealed slots | Also the slots, as a sum of 128-bit hashes that each epoch updates. How void copies are filtered depends on the notices that an archive has, and a later release may merge differently. Either then gives a refused record, never wrong bytes under an equal id. |
| Which branch stays | The leader's; the one with the larger cut; the longer | The longer. By the first two, a restarted leader that writes one epoch before it has heard of the others' would displace the branch that has served the burst. |
| Undoing a branch | Keep clones of earlier states; seal from the checkpoint; read the versions | The versions give each changed board at the fork, so nothing is kept for it. |
| A write-off of a sealed entry | New versions in the next epoch (the review); or remove the epochs from that entry on | Remove them. The log then has a placeholder, so no start and no other archive could compute their ids again. |
| An emptied archive (rule 7) | Copy the sealed boards; or keep all records, and seal them from the log | Keep all records. A refill reads the whole log anyway, and sealing is faster than it. |
| Where records are stored | A part of the state; a file; cached values | Cached values. They verify themselves, and follow backups and restores in every host. |
| Heads and labels of each board (rule 5) | Versions of them; or only the heads of the whole cut | Only those, as state transfers do. They are exact. Labels merge by union, so they come from the view. |
| The static code (rule 11) | | Epochs name none. Values are coded at assembly, with the lexicon that both sides have. |

Rule 7 also says that a refilling archive writes no epochs. An archive cannot tell a refill from a partition in which tablets report entries that the other archive has, and would then
stop for the whole partition. So it abstains only while it is connected to a longer chain. Its own epochs are true in any case, since their cuts are closed.

## Cost

`fleet generate --seed 50821 --hours 72 --workload uneven --gateways=false`, and `fleet sealer-cost SCENARIO --restarts-per-day 1.5`, at 9637bb47 with the dev profile.
The machine's load was three times its cores, so the wall times are upper bounds. An earlier run, at 8151e45e, had 4.3, 24.1, 35.2 and 10.1 CPU s.

| phase | epochs | entries | CPU, s | longest epoch, s | versions at its end | their MB |
|---|--:|--:|--:|--:|--:|--:|
| 2 million initial items | 1 | 328 | 2.5 | 2.2 | 2,000,000 | 429 |
| A day, all tablets connected | 96 | 305,338 | 22.6 | 0.35 | 3,074,750 | 707 |
| Two days, 2,000 offline | 192 | 301,571 | 39.4 | 0.58 | 4,161,919 | 1,003 |
| **Their uploads, with the repairs** | 40 | 314,374 | **12.5** | 0.64 | 5,059,437 | 1,273 |

So both archives spend 25 of their 300 CPU s of a burst on sealing.

| a start of the node on that directory | serves after | CPU until its epochs are ready | resident; peak |
|---|--:|--:|--:|
| Without `--epochs` | 1.9 s | 0.9 s | 0.40; 0.61 GB |
| One epoch at a time (8151e45e) | 0.7 s | 66 s | 2.05; 2.06 GB |
| **Each board applies up to 64 epochs in a row** | 1.5 s | **33 s** | **2.20; 2.30 GB** |

Half of the first variant's profile was `malloc`, and cloning and dropping chunks: an epoch changes a few slots on thousands of cold boards. Each row is one run. The epochs were ready after 38 and 42 s of wall time, on that machine.

**The target of 2 GB is missed,** before the archive has served anything. The store has each version as a whole slot, 275 bytes with its tables, where the prototype had 90 MB a day of parsed and compressed ones.
`max_version_bytes` bounds the growth at 768 MiB of replaced versions, but that is about three days of this fleet, not seven. A tablet that is older gets a transfer.

## On real nodes

`fleet benchmark shift-change --epochs --seed 27010 --hours 72 --restarts-per-day 1.5 --workload uneven --gateways=false --tablets 200 --boards 1000 --sessions 16 --running-archives 2 --fault kill=5`, once:
all 16 tablets caught up by deltas, and both archives ended on the same epoch in both runs. When the leader was killed, the other archive continued 10 responses at their byte offsets, and the restarted one took its chain.
The kill cost the median tablet 5.3 s and 80 kB, which I did not trace.

## What failed

- **I asserted that the archived cut is closed.** Seed 257 of the model with write-offs refuted that: an archive's own entry was written off before any other device stored it, and a reissue that depends
  on its placeholder was archived first. The sealer checks closure for every epoch, and now tries again a second later. The archived cut heals with the next receipt.
- **A failed write of records was repeated at once.** On a full disk each attempt made a new view, so the simulator never became idle (campaign seed 35). The sealer now pauses for 5 s.
- From reading: a follower waited 5 s for a silent leader before every epoch, and a starting sealer served its old epochs, so that requests waited for the rest.

## Left to do

1. **Memory.** Store a replaced version as a difference against its successor. Let *no base* start before the first epoch, since it needs only each slot's last change and the tombstones.
   Merge old epochs that are seconds apart, since a tablet takes any epoch within its cut. About a quarter of the resident memory is outside `VersionStore::count_bytes`.
2. **Records are never dropped,** and are all in memory and in rows of their own: 40 MB a year at 15 minutes, and about 0.4 kB for each further epoch. To drop those before the checkpoint, let an archive
   download the checkpoint. `Checkpoint::write` and `Sealer::load_checkpoint` already verify it by its id. That also lets an empty archive serve deltas before it has the older log.
3. **A start seals the whole retention period,** about 10 CPU s for each day. A start within seconds needs the version store on disk.
4. **A void copy of a sealed entry scans the whole log,** as the replica does. No epoch is written meanwhile.
5. **The first start has epochs only at the retention checkpoints,** 17 hours apart. `freshness/arrivals.rs` has the cut after every flush, which would allow any spacing.
6. **A rebuild of a damaged store lost the records** in the one case that I saw, so that archive started a new chain. With a second archive it takes that one's.
7. The simulator runs no [forks](simulator-model.md#forks) with `--epochs`, so a fleet of thousands is slow there.
