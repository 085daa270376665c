# Checks of release 0.7.0

> The last independent tests, the fixes that they undid, the long checks, and the count of the bugs since 0.6.0.

## Independent tests

| subject | bugs | of which a fix of 0.7 had caused | fixed or undone |
|---|--:|--:|--:|
| The core, with a record of 40,000 requests in 670 runs | 4 | 4 | 4 |
| Clients, imports and the manual | 5 | 1 | 5 |
| The operator's tools and upgrades | 6 | 1 | 4 |
| The fixes of bounds, closings, grants and queries | 3 | 3 | 3 |
| The fixes of storage and recoveries | 5 | 4 | 2 |
| The fixes of the fallback and relays | 3 | 3 | 3 |
| The last corrections | 2 | 1 | 1 |
| [Power losses during the upgrade](power-loss-migration-0.7.md) | 0 | | |

An independent reader [checked the changed tests, and built the mutants](changed-tests-0.7.md).

## Undone

Each of these passed its case. Its tester then showed a worse fault.

- [The leave after a second closing](../bugs/0.7/second-closing-in-one-meeting-keeps-board.md) made tablets leave boards that they should keep.
- [Blocked entries for a tablet that relays nothing](../bugs/0.7/unrelaying-tablet-never-asks.md) delayed an evacuation order by 19 meetings.
- [The request for an outdated snapshot of a joining board](../bugs/0.7/outdated-join-snapshot-is-not-requested.md) kept the active boards stale for 13 round trips.

The attempts at [a retry on a duplicate board](request-identity.md), [ties on a restricted board](../bugs/0.7/restricted-board-breaks-ties-at-random.md) and
[a fast archive](../bugs/0.7/fast-archive-passes-date.md) were built and measured, and did not stay.

## Failures of the checks

| check | cause |
|---|---|
| Audit `gateways` from 0.4.0, once | [Two faults of relays](upgrade-audits.md#an-open-join-after-four-round-trips). One is fixed, so the failure can recur. |
| Audit `damage` from 0.4.0, once, at a load of 130 | [A joined board lacked a repair](../bugs/0.7/joined-board-lacks-detached-repair.md), as in 0.6.0. It is fixed. |
| Audit `coalesced-steps`, which only `--long` runs | It requires four state transfers, and a transfer has stood for 128 MiB of entries instead of 32 since `3e5e16ba`. The old backlog of 200 MB gave two, and one of 280 MB three. It now has 420 MB, with the same assertions. An independent reading found that a response above 256 MiB has no transfer, so four is also the most. |
| Audit `revocation-and-damage`, once with `--long` | The check of the logs took a session's failure with "the store is damaged: malformed data" for a fault of the protocol. That session was the first to read the bits that the audit had flipped. That one text is now allowed on a device whose store the audit has damaged. |
| `refused_bundle_removes_log_mirror`, in 1 of 4 runs | [Its fix was incomplete](../bugs/0.7/log-mirror-keeps-bundle-space.md). It now has the tester's import, which always failed with that version. |

## Long checks

The machine had a load average of 90 to 150. After `9cab6615` the engine changed twice: the replay of a detached repair (`df3bfd69`), and one line of the log mirror's space.

**Simulator.** 5,000 seeds from 700000 on, in [the ten campaigns of 0.6.0](release-0.6.md#simulator), at `df3bfd69`. Nothing was undelivered, and one seed has a violation.
In seed 770039 of `--relays-only --random-durations`, a restored archive writes off a transaction that the checker expects meetings to have brought. It needs both the injected disk faults and relay budgets of 2,000 bytes.
`d8c92cc0` fails too, and 0.6.0 passes its own history of that seed. Whether the engine or the checker's estimate of such a relay is wrong is **not established**.

**Audit with `--long`,** from 0.6.0 at `9cab6615`. 184 runs passed, and 4 failed: the check of the logs above, [two stalls](../bugs/0.7/crew-stays-stale-behind-small-gateway.md), and `gateways-backlog` with seed 4.
There a tablet behind a full gateway of 600 kB still joined a board after four round trips, as in the failure of `gateways` above. Its directories were not examined further.

**Long tests,** started at `9cab6615`. These passed: a fault at every file call, the long campaign of mutated files, two million relayed transactions, discovery after an outage, and the checker's detection rates. [The repair model fails](../bugs/0.7/long-repair-model-fails.md).

**Records of clients' requests,** with an independent checker whose rules name 107 of the 343 promises.

| build | runs | requests | restores | lost databases | write-offs | failed runs |
|---|--:|--:|--:|--:|--:|--:|
| `9cab6615` | 115 | 8,291 | 859 | 394 | 183 | 1 |
| `df3bfd69`, and a debug build of that engine | 126 | 4,842 | 301 | 921 | 110 | 4 |

A second tester traced the five. Three are faults of the checker, one probably is, and one is the documented loss of causal order through a write-off. The last three of those also fail on 0.6.0.
The checker damages no archive, fills no disk and cuts no power. It exempts more than the manual does: any 503, each request before a written-off repair, and stalls of up to 60 rounds behind relays.

## Installation

`cargo install --locked --git` at `df3bfd69`, and an installation from the unpacked files of `cargo package` at `d8c92cc0`, each gave a binary whose `demo` passed. The packages depend on each other, so the second needs
`patch.crates-io` until they are published. The tutorial of 0.6.0 passed unchanged at `d8c92cc0`.

## The count

A model counted by reading. A bug is a row of the list of 0.6.0's known bugs, a file in `bugs/0.7`, or an open remainder of a fixed one. That includes faults of unreleased code and of the test tools, and some files have several.

| state | count |
|---|--:|
| Fixed or undone | 211 |
| Open, with an expected failure | 33 |
| Open, in the README's list without a test | 47 |
| Single failures of earlier builds, not traced | 6 |
| Stated in the manual as a limit | 45 |
| Accepted as proven or as designed | 7 |
| All | 349 |

The six are an archive that repaired once more after a restart, a task that one audit showed twice after a kill, an exit of a tablet with status -1, endless repairs after a write-off,
three live tablets that stayed 151 s behind, and slow settling with small relay budgets. None has recurred.
