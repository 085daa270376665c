# Power losses during the upgrade to 0.7.0

> Real power losses in the first start after 0.6.0, and in the writes that follow it.

## Question

Written before the runs. Does everything that 0.6.0 stored survive power losses during the first start of 0.7.0 and the writes right after it, and does every write that 0.7.0
has acknowledged? A kill keeps the page cache, so only a machine that drops its unsynced writes tests the order of the syncs.

**Nothing was lost** in 133 power losses, which interrupted 90 first starts of archives and 301 of tablets.

## Method

The release build of `574f6aaf` ran on four AMD EPYC virtual machines with 4 cores each, whose ext4 data disks drop unsynced writes at a power loss.
The [check from 0.5.0](fleet-runs-0.6.md#power-losses) left no script, so `crates/ridgesync-fleet/scripts/upgrade_power_loss.py` is new. `OLD` is release 0.6.0.

```sh
OLD fleet generate --seed 7301 --workload text --tablets 600 --hours 72 -o fleet.jsonl.zst
OLD fleet prepare-catch-up fleet.jsonl.zst --tablet tablet-00000 tablet-00100 tablet-00300 --from-hour 70 --to-hour 72 \
    --restarts-per-day 1.5 --earlier-restarts 30 --output-dir prepared
# On each machine. A power loss must spare `records`.
upgrade_power_loss.py prepare --executable OLD --data-dir data --records-dir records --template-dir prepared --group-count 18
# 19 times, each with a power loss after about 3 s:
upgrade_power_loss.py interrupt --executable NEW --data-dir data --records-dir records --archive-start-s 0.55 --tablet-start-s 0.35
upgrade_power_loss.py check --executable NEW --data-dir data --records-dir records
```

1. **Before the upgrade.** A group is a copy of one archive (315,000 items, a database of 128 MB) and three tablets (48,000 items on average). Under 0.6.0 each tablet meets the archive and acknowledges an alert.
   Then each device writes 52 transactions and 6 alerts with request ids, which it does not send, and saves 2 peers. The script records what it shows, ends it with SIGKILL or SIGTERM, and syncs the disk.
2. **The losses.** Each group gets one, two or three. After each start a device writes without a pause: transactions on two boards, alerts and saved peers.
   A first start takes only 0.1 to 0.5 s on an idle machine. So half of the nodes start shortly before the expected loss, and the others get SIGSTOP at a random time and stay stopped until the loss.
3. **The check.** Each board's name, items, fields and counts equal those of 0.6.0, and so do the earlier alerts. Every acknowledged write of either release is there, each request id returns its first id,
   no transaction shows on only one board, and no start finds damage. The tablets then meet the archive, which must show all their transactions and alerts.
   Last, the archive commits once and its `store/` is deleted. It must show the same boards from `log-mirror/`.

## Counts

There were seven runs of 18 groups. The three later ones had `--archive-start-s` 0.6 to 1.1, to hit the log's copy and the writes more often.

| state of the node at the loss | archives: running; stopped | tablets: running; stopped |
|---|--:|--:|
| In its first start, or in a repetition of an interrupted one | 38; 52 | 101; 200 |
| Started, with no commit acknowledged since | 22; 30 | 16; 26 |
| Writing, after an acknowledged commit | 39; 44 | 158; 166 |
| In a start after a complete one | 6; 13 | 16; 35 |
| Not started yet | 8 | 38 |

After 34 losses an archive's `log-mirror/` was begun and below 90% of its final size.

| | archives | tablets | lost or changed |
|---|--:|--:|--:|
| Data directories | 126 | 378 | 0 |
| Those with an interrupted first start | 64 | 200 | 0 |
| Items that 0.6.0 showed, over all copies | 39,725,154 | 17,996,706 | 0 |
| Unsent transactions of 0.6.0 | 6,552 | 19,656 | 0 |
| Unsent alerts of 0.6.0 | 756 | 2,268 | 0 |
| Transactions that 0.7.0 acknowledged | 6,093 | 20,070 | 0 |
| Alerts that 0.7.0 acknowledged | 707 | 2,352 | 0 |
| Peers that either release saved | 424 | 1,336 | 0 |
| Rebuilds from `log-mirror/` | 126 | | 0 |

## Controls

- The script writes one file without a sync before each loss. Its content never survived.
- With `fsync` and `fdatasync` replaced by empty functions, the check reported 1,382 failures in six groups, among them lost transactions.
- *A mistake in the counts:* the first four runs took the check's own commit for one before the last loss. The tables are counted again from the records, without it.

## Not covered

- The changes to the storage after `574f6aaf`.
- Torn 4 KiB blocks, and a missing sync of a directory: on these disks any `fsync` saves all creates and renames.
- A power loss during a meeting or on a full disk, data that 0.6.0 had left unsynced, and directories of releases before 0.6.0.
