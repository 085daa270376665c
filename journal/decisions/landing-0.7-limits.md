# Landing the fixes of stalls and limits of 0.7.0

> Twenty of 33 open cases pass. Independent tests of the fixes undid two of them: derived board ids, and barriers.

## Independent tests

| subject | bugs | of which the fixes had caused | fixed or undone |
|---|--:|--:|--:|
| The core, with a record of clients' requests | 5 | | 4 |
| Clients, console and bundles | 10 | | 9 |
| The operator's tools, and [limits](limits-0.7.md) | 5 | | 4 |
| Derived board ids, replies and joins | 5 | 4 | 5 |
| The fixes of the log mirror, checkpoints and lost pasts | 7 | 4 | 3 |
| Barriers and the fallback | 6 | 3 | 4 |
| The corrected fallback, stamp bounds, notices, deletes of supplies and lineages | 2 | 1 | 0 |

An [independent reading](independent-reading-0.7.md) checked the arguments for limits and the changed tests, and found two more histories that the fix of lineages had broken. One is fixed.
The [weakened tests](restored-tests.md) have their subjects back.

## Undone

- [Derived board ids](request-identity.md), for the second time. Scattered ids cost every fleet bytes and stalls, where the old bug needs a restore and a retry.
- [Barriers](barriers.md). A refill of the only archive then needed each barrier's holder.

## Failures of the checks

| check | cause |
|---|---|
| `concurrent_histories_round_trip_with_either_kind_of_references` | [A slot's hash followed a raw entry](../bugs/0.7/slot-hash-follows-raw-entry.md). |
| `every_operation_matches_its_description` | The fix of `unfollow --leave` tried to leave a board on an archive. |
| `every_device_shows_what_the_released_binary_showed` | First a barrier was one more unarchived entry. Then an upgraded mate with both commits of a request excluded the retry at its start, where the test expected that only of the author. It now expects the converged value of both. |
| `blocked_join_fills_small_gateway`, an expected failure | With the fallback its fleet takes 15 to 19 round trips, and so met the limit of 15 in one of seven runs. It now requires that limit of ten fleets. |
| `log_mirror_keeps_space_from_checkpoint`, an expected failure | It accepted an empty log mirror, which its 1,000 commits reached in about a quarter of the runs. Commits are slow in that state, so it also timed out. It now makes 20 commits, and requires that neither meeting fails. |
| `a_source_learns_of_a_closing_and_sends_no_further_part`, at its first run | The new test also counted 63 kB of prefetched history. It now compares the meeting with that of an open request, which has 15 kB more. |
| Audit `gateways` from 0.4.0, once, at a load of 175 | **Not established.** One join was open after the four allowed round trips, behind a restored gateway and an emptied courier whose budget of 600 kB was full. An [earlier run](upgrade-audits.md#limits) ended the same way. The first eight repeats passed on each of deee3629 and this code. |
| `history_page_lists_tie_winner_as_lost`, in 3 of about 96 runs | Its two edits have one stamp only within one second. With a pause between them, deee3629 fails the same assertion. The set-up now repeats until both are in one second. |

## Left

- The mutants of these fixes were [built later](changed-tests-0.7.md#mutants).
- The model test of many false dates was not run on the old rule. Its black-box case was.
- Leads without a case: with two archives an upload travels twice; a small join waits 30 s behind a large one; two of 18 recorded runs with tiny relays converged only at the archive;
  a second recovery after a detached commit may block every board of another device ([since fixed](../bugs/0.7/second-recovery-blocks-complete-board.md)).
