# Deltas in sessions and on tablets

> Behind `--epochs`, a tablet catches up and joins by epoch deltas. They take 0.7.0's bytes and half of its archive CPU in a burst of 32. What must precede the default is at the end.

## Problem

On 0.7.0 an archive plans each catch-up from its log, which takes nearly a CPU second, and 2,000 tablets spend half of their time waiting for that (p99 150 s).
[Epochs](epochs.md) give all archives the same versions of slots. This entry is about requesting, sending and installing the difference between two. `docs/internals/deltas.md` describes the result.

## Choices

| question | options | choice and reason |
|---|---|---|
| The request | A new `Request`; or an offer that precedes `CatchUp` and `Snapshots` | The offer. A delta then has the turns, windows, cancellation and upload wait of its stream, the archive can answer in any form, and no byte changes with the switch off. |
| Who names the first epoch | The tablet, which would need the cut of an epoch every hour; or the archive, from the request's cut | The archive. Tablets store no epochs, and another branch or a restored archive is no special case. In the mode base, the header has the first epoch's cut. |
| What a base is | The state that is overwritten, as in the review; or only the decoder's dictionary | The dictionary. The shown slots are overwritten in every mode, so there is one installation, and a wrong base costs only bytes. The review's model had 297 failures from one missing condition on bases. |
| How a live tablet advances it | Replay to each new epoch; or two copies of the shown boards, 30 minutes of archive time apart | The copies. They need no log read until a delta arrives, and pick up joined boards. The offer names the base by its entry count, so a base can turn out not to be within the first epoch. That costs one request. |
| Where bytes are staged | A part of the state, as for transfers; or cached values | Cached values. No event or save point repeats them, and their hash detects damage. |
| Exclusions | Per board (rule 2); or equal on the whole cut | Equal: the tablet compares the epoch's with what steps would exclude. Since no base depends on them, only a notice that overtakes an epoch costs a delta. All notices therefore precede one. |
| Heads | Each board's; or the epoch's | The epoch's for a catch-up, as transfers use the dependencies. A join takes the archive's present heads of a board if they are within the epoch. |
| A join | Its own installation; or snapshots at the epoch's cut | Snapshots, so every condition of activation stays. Heads follow the bytes, since they do not resume. |
| The queue | No permit; the class of continuations; a class of its own | Its own, ahead of all plans. As continuations, 1,000 assemblies would delay the other archive's responses. |

## What failed

- **All repairs that follow from the epoch accompanied the delta.** In a burst at one archive, the epoch has later uploads than the requester's, and their repairs are unarchived. The p99 was 1,786 kB against 1,397 with transfers.
  With only those of the due view once there are over 48, it is 1,412 kB. Tablets now derive the others. I did not count how many they publish.
- **A join had the heads of the view at which its request began to wait.** The epoch can be later. The protocol model found that in 7 executions, two of them with a wrong count. All pass since.
- **A base was stored only by save points.** After a kill the tablet could not decode its staged bytes, and started again. The regression case found it. Taking a base is now an event.
- **Two `CacheKey`s had the first byte 40,** after a merge, and the model looped on a count of parts that was another value. No test checks that these bytes differ.

## Measurements

4,000 `uneven` tablets, hours 24 to 72, one archive, no lexicon. 7b2a7428 has the dev profile, with assertions, and 0.7.0 is a release build. The machine's load was three to five times its cores, so the seconds mean little.

```sh
ridgesync fleet benchmark shift-change --seed 27010 --hours 72 --restarts-per-day 1.5 --workload uneven --gateways=false \
    --sessions 32 --archive-cores 0 --no-bound --link-bytes-per-s 60000 [--epochs]
```

| 32 at once | 0.7.0, three runs | `--epochs`, three runs between those | the same binary without it, one run |
|---|--:|--:|--:|
| The archive's CPU, s | 39.7; 36.7; 34.3 | **17.9; 19.1; 18.4** | 37.4 |
| The tablets' CPU, s | 43.6; 42.5; 39.1 | 36.2; 37.5; 35.2 | 43.5 |
| kB until current: median | 691; 685; 707 | 705; 724; 700 | 694 |
| p99 | 1,412; 1,414; 1,408 | 1,412; 1,416; 1,419 | 1,438 |
| s until current, p99 | 37.1; 31.3; 29.1 | 29.3; 31.6; 29.1 | 34.3 |
| The archive's memory, MB: idle; peak | 362; 1,751 to 1,839 | **1,560; 2,315 to 2,337** | 378; 1,787 |

In the first run with deltas, at c1966938, all 32 had the mode base. Every run ended with equal values. The archive's CPU includes the uploads, their repairs, sealing and TLS. A profile of that first run was flat, with 71% on the compute threads.

| `catch-up --unshaped --no-relay`: eight tablets in turn, median / maximum, one run | 0.7.0 | `--epochs` | without it |
|---|--:|--:|--:|
| kB | 712 / 1,367 | 709 / 1,360 | 712 / 1,367 |
| The archive's CPU, ms | 832 / 2,456 | 308 / 613 | 896 / 3,428 |
| The tablet's CPU, ms | 802 / 1,512 | 573 / 1,030 | 792 / 1,426 |
| The tablet's peak memory, MB | 103 / 152 | 114 / 155 | 122 / 158 |

The worst tablet took 3.7% more bytes. Not measured: two archives, a kill, joins, the mode without a base, `reference`, a lexicon, and a live tablet's memory for its bases.

## Tests

At 7b2a7428, `fleet campaign --epochs` passed 200 plain seeds, 200 with `--seasons --retries 5`, 40 with `--backlogs` and 100 with `--relays-only`. They had 277 deltas with a base, 127 without, 220 joins and 15 resumptions.

- `--relays-only` sends no delta, since gateways offer none.
- Only `--backlogs`, with its dictionary faults, loses a delta. So no campaign seed is known to fail replay coverage or the comparison of exclusions. `tests/meetings/deltas.rs` has the first, and copies of a request.
- The item model empties entries on supplies in place of real write-offs and void copies. The protocol model has real ones.
- The nine new lines of `mutants.txt` have not been run. No mutant or scripted test isolates the checks of marked boards and of equal exclusions.

## Before the default changes

1. **Measure 2,000 tablets, with two archives and a kill.** The target of 300 CPU s is 0.15 s for each tablet, and 32 took 0.58 s each. Expect the assembly to lead. Each poll of a waiting request also compares up to four cuts in `poll_epoch`:
   remember the last epoch's id there. A reply keeps its frames in memory until they are sent, without a reservation, which is about 0.8 MB for each tablet.
2. **Replace the transfers that remain,** or they become steps of three times the bytes. They outnumber deltas in the campaigns.
   - A tablet with followers offers no delta. Let it keep the last delta's `BoardChanges`, and pass them to mates whose cut includes the first epoch, with `encode_plain_delta`. The request needs `crew_scope`.
   - Gateways neither take nor serve deltas. They need the epoch of each slot's last change.
   - An archive that is starting has no epochs for up to minutes.
   - An archive declines if the tablet has half of what the epochs add, or if the exclusion digests differ.
3. **Remove what deltas still share with transfers:** the name `min_transfer_count`, `allows_transfer` in `fetch/requests.rs`, and the test of `ActiveBoards::resumption` in `deltas/request.rs`. `Response::Slots` carries their bytes.
   `QueueRank::update_rank` reads the shared history, which deltas do not fill, so their head start is the first estimate, also for a resumption.
4. **An upgraded tablet has no usable base** until an epoch includes its own entries, so its first catch-up has none, which cost the prototype 39% more. Boards that its unarchived entries do not touch could serve at once.
5. **Rule 10 is approximate.** The 4,096 entries are counted between the epochs, so a tablet that has up to half of the fleet's entries between them can get a delta for fewer on its own boards. The count is also a lower bound, so some longer catch-ups are steps.
6. **Short windows.** The header's cut and heads, and all notices, precede the bytes of each resumption. Test that at full size with the limits of `short_windows.rs`, as are transfers. A join activates no board before its last byte.
7. **Decoding starts after the last byte,** on the session's thread, and a delta has no limit on its length below 1 GiB. A kill between boards that are written ahead and their save point drops their base.
8. **Check the omitted repairs in a burst:** how long a tablet that is current shows a pending task, and how many derived repairs it publishes. A sealer that prefers views whose repairs are archived would avoid both.
9. Run the mutants, the audit and the regression suite with `RIDGESYNC_EPOCHS=1`, and have an independent attempt on real nodes.
