# Checks that can fail

> Skips, mutants and parallel stages.

## Problem

CI searched for the mutants' text without building one, always skipped the upgrade cases, and passed two tests when it had no
namespaces. Its stages ran one after another.

## Decisions

- **Skips.** libtest cannot skip at run time. Printing "skipped" and returning counts as a pass, and a build script that probes
  `unshare` goes stale. So those tests are `#[ignore = "needs user namespaces"]` and fail without them. CI reads the ignored tests
  from the output, runs those with that reason if it can, and lists the others.
- **Mutants.** Three per run, starting at an index from the commit hash: a commit count is constant in a shallow clone, and a date gives
  one commit different results. The tests first run without a mutant, because a failing test used to count as catching every mutant.
- **Parallel stages.** Cargo locks a profile's directory, so clippy, the mutants and the previous release each have their own. With two
  cores one stage runs at a time, since the black-box cases have timeouts.

## Figures

One run from an empty target directory, on 32 cores that other builds shared: 528 s and 137 CPU minutes. The five builds ran together
for 320 s. The tests then took 185 s, and the other stages ended within 210 s.

Pinned to two cores, with the builds other than the mutants' already done, the same commit took 1,503 s and gave the same verdict for each
regression case. A run from an empty target directory on two cores was not measured. Clippy's dependencies were then set to
`opt-level=0` and the previous release to `opt-level=1`; with the lint stage, both build in 15 CPU minutes.

## Removing chance

- Three mutants per run, chosen by the commit hash, meant that a change of documentation could fail CI. Their stage took 647 s beside the other builds. CI now checks only their
  text, and `.ci/run mutants` builds all of them. The price is that no mutant runs unasked.
- The property tests have a fixed seed, and ruff, mypy, Kotlin and ktlint have fixed versions.
- The regression cases sum to 3,289 s, mostly waiting. With 8 jobs they took 419 s, and with 16 jobs 224 s, both on a loaded machine.
- `links/short_round_trip` still depends on wall time, and the audit's threads are not deterministic. `links/low_rate_timeout` alone takes 278 s, which bounds the last group.

## Bugs that the upgrade audit met in some runs

From 0.3.0, `disk-full`, `damage` and `gateways-archive-loss` failed on reused ids. This page once said that they had passed since `086ed9a2`. That was wrong: the audit went on failing in about two of
three runs. [The causes](translated-births.md#what-kept-devices-provisional) are fixed. Accepting the violation of `disk-full` in CI was tried in `ca6e26e7` and undone: an independent model check found
that the pattern did not test the cause, and that the campaign's later checks would not run.

## A simulated backlog that broke Atomic

`fleet campaign --backlogs --first-seed 7009 --seeds 1` fails on `dacba6ca`, and passes there with only the change of `fac62e8a` to the stamp bounds. A trace of the failing run shows why. A tablet took an archive's bounds as
covering 15 entries of a tablet whose clock was a year ahead. One of that tablet's writes of the field had the second 1831545222, but the bound was 1831545169, so the later writes lost to it.
The checker reports such a value as Atomic. No transaction was shown in part.

## One full-disk case, four causes

`board_mirror_lacks_space_for_received_data` failed in 4 of 60 runs. The first guess, a change of the reserve, was wrong. Printing each file's length after each step showed that the case has one random input:
the write-ahead log has 3 to 13 MB when the disk is filled. The tablet gets that space back, so it accepts 107 to 209 photos.

| symptom | cause | fix |
|---|---|---|
| A small commit gets `storage_full` (4 of 96 runs) | After a failed checkpoint none ran for 5 s, although space was freed meanwhile. The log took it all, up to 7 MB, and could then never be copied. | On a full disk, a lack of space delays no checkpoint. |
| The same, if the first maintenance falls there (3 of 44 runs with a pause) | A save point that did not fit left its frames in the log's file, in the space that the checkpoint of the last commit needed. | The file is cut after its last commit, and the checkpoint is repeated. |
| The last meeting is incomplete (3 of 84 runs) | The reserve was allocated with 6 MiB left, and the board mirror's omitted updates had more. | They are appended before the reserve is allocated. |
| The same, with 209 photos (1 of 120 runs) | The case was wrong: its 64 MiB then have no space for the rebuilt store. | Its last step enlarges the volume, and requires `is_full` to end. |

The runs of 33 s were no bug: the files, the reserve and 6 MiB exceeded the volume. Measuring the omitted updates was rejected, since the check runs after each commit and would encode them every time.
`full_tablet_cannot_copy_its_log` and `tablet_ends_full_state_without_space` each failed 4 of 4 runs without the fixes.

## New cases, repeated

Each new or changed regression case ran six times, which showed two that a single run of the suite had passed.

| case | cause | fix | failures before, after |
|---|---|---|---|
| `alert_on_full_disk` | Received data fitted in the write-ahead log but not also in the database, so the log kept all space. | A commit on a full disk first allocates the database's growth. | 10 of 60, 0 of 84 |
| The same | A full tablet ended its session at the peer's `Synced`, with its alerts unconfirmed. | It waits for their confirmation. | 3 of 60, 0 of 84 |
| `replayed_repair_keeps_tasks_merged` | A relay kept the number of archived entries of a rejected snapshot. If it learned only later that the archive's own repair was archived, the snapshot exceeded that number and was not replaced. | It keeps the entries, and counts them when it compares. | 7 of 24, 0 of 60 |

Two first attempts failed. Keeping the rejected snapshot's whole cut failed 39 of 60 runs: it had the tablets' awaited repairs, so the good snapshot of one board counted as rejected too, and the
request's `held_cut`, a union over its boards, then hid the other board's. Now only the entries that are archived or that the requester holds are kept. And holding the checkpoint's space in the reserve broke
`a_quota_releases_the_reserve`, whose quota lasts while that file has any length. The session's fix and the relay's have no deterministic test, only these two cases.

## Failures that were not traced

- `fleet campaign --relays-only --retries 5` stalls on seed 143, and in seed 3777 of `edits_and_moves_that_follow_random_retries` an archive repairs again after a restart.
- In one of ten upgrade audits, a tablet that probably still ran 0.5.0 exited with status -1.
- The six cases `progress/*empt*_relay` have probably lost their trigger, since history no longer expires by age. They need a full relay budget.

## Leads without a case

- Evicted history frees database pages, not disk space: a relay held 60 MB with under 1 MB free.
- With small relay budgets, one loaded fleet took 179 s to settle, and one had open joins after 200 s. Its boards probably exceeded the budget.
- The starvation of 151 s that release 0.5.0 showed once did not recur. The longest delay without faults was 11.9 s.
- Four write-off cases probably no longer reach the code for substitutes, since their task now stays on its source.
