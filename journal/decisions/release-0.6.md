# Checks of release 0.6.0

> New simulator seeds, repeated runs of the checks on real nodes, and the installation outside the checkout.

## Problem

A candidate passed the whole CI, and then failed it on another run: the [upgrade audit](upgrade-audits.md) met a real bug by chance. One passing run says little about checks whose threads are not deterministic.

## Repeated checks

The stages on real nodes ran in a loop on the builds from `2adc5178` to `f25fe0c2`, on a machine with a load average of 20 to 400. The first two audits used a build a few commits earlier.

| check | runs | failures |
|---|--:|---|
| Upgrade audits from 0.3.0; 0.4.0; 0.5.0 | 11; 6; 5 | One, of that bug, before its fix |
| The audit without upgrades | 7 | None |
| The regression suite | 5 | One case in one run |
| The console; each of the two suites outside the repository | 2 | None |

*Wrong guess:* that repeating the same campaigns would find the next bug. It found none. Campaigns with [more deletes and more stored boards](upgrade-audits.md) did.

The case was `joined_board_on_damaged_full_disk`, and it failed once in 720 further runs. The tablet deletes its damaged store, which frees about 460 kB. Rarely a new store fits there, and a small write is then acknowledged.
That write survived a kill, so the case's assumption of no space was wrong. It now fills the disk again, requires the refusal of 800 kB, and requires that an acknowledged write survives a kill.

### A memory limit with little margin

`season/archive_load` allows 10 MB for each session from 4 to 12. It failed once in a full run at `546c293f`, with peaks of 132 and 213 MB, or 10.1 MB. The suspect was the latest work on the archive's memory, wrongly. Peaks in MB, with all 16 runs side by side:

| build | 4 sessions | 12 sessions | growth of the means |
|---|---|---|--:|
| `2adc5178` | 128, 140, 140, 145 | 204, 205, 207, 208 | 8.5 |
| `546c293f` | 130, 137, 145, 146 | 189, 203, 209, 210 | 7.9 |

The peaks probably vary with the overlap of the planners. Neither the case nor the engine was changed, so it can fail again. The fix is [less memory for each planner](archive-capacity.md).

## Simulator

Each set has 5,000 seeds: 1,200 plain, 700 `--relays-only`, 1,000 `--seasons`, 90 `--backlogs`, and for each of the first three kinds 400 with `--retries 5 --alert-interval 8` and 270 with `--random-durations`.
These ten campaigns start 10,000 seeds apart.

| commit | first seed | violations | seeds with undelivered transactions |
|---|--:|--:|---|
| `2adc5178` | 100000 | 0 | 110597 and 160077, both `--relays-only` |
| `246c5def` | 300000 | 0 | None |
| `02bd9024`, the release's engine | 500000 | 2, in seed 530024 with `--retries 5` | None |

In the two seeds with undelivered transactions, a relay no longer had the start of the history that a tablet needed, so the tablet needed snapshots.

- **110597.** The tablet stored nothing for two days, probably because of the injected disk fault. Its courier then answered `Stale`, and the scenario had no further round trip. With one more, everything arrived.
- **160077.** The courier's history began after the crew's cut, and the crew asks for snapshots only after two further messages from an archive. With two more round trips, everything arrived.

The manual's [conditions](../../docs/reference/guarantees.md#conditions) allow those round trips, and the checker does not count them here. Neither was changed. The [fallback](fallback.md) would shorten both.

**530024 is an open wrong answer,** which `2adc5178` also gives. A restored tablet repeats its requests, and loses its disk 69 s later. Two tablets then count a request twice.
Only the author or an archive compares copies, unless a device knows of no archive. Here the set-up's entry is archived, but the scenario has no archive, so no device issues a notice. That is a fleet whose archive is never reached again.
The violation disappears without the loss of the disk, without the restore, or with an archive. A fix would let every device index the request hashes of all entries on its boards, at one row for each. It was not attempted.

## Installation

At `df429d76`, `cargo install --locked --git` and an installation from the unpacked files of `cargo package` each gave a binary whose `demo` passed. The packages depend on each other, so the second needs `patch.crates-io` until they are published.
With the first binary, the commands of this release's tutorial, and those of 0.5.0's unchanged, all succeeded.
