# Test tools

A checker, a campaign or CI modeled the engine or the machine too narrowly.

## campaign-false-failures

**T3: Simulated campaigns failed on four seeds in which the engine was right.**

**Found by** an independent model tester who ran new seeds of the simulator.

**A pending copy was rejected** (`--backlogs`, seeds 500133 and 500171). A tablet knew of a later move to a board that it does not store, and listed the earlier copy as pending, as the manual requires.
`check_item` took that for a copy on the wrong board. It now allows a copy that is only pending, if the task has concurrent operations and a move, has been on that board, and involves a board that the device lacks.

**Every copy of the set-up entry was destroyed** (`--relays-only`, seeds 500006 and 501077). That entry has no author in the scenario, so only archives store it, and the checker does not model its loss.
When `--archive-loss-hour` wipes the first archive, random faults no longer wipe or destroy the second. They still restore it.

**A third fault showed with duplicate ids.** The checker did not count an initial item whose board no operation on its id names. It now checks that board too.

**Tests.** `simulate/tests.rs` runs three of those seeds, and 20 of `--seasons`.

**Cost.** None for the engine.

## chains-outside-conditions

**Open: some chains of meetings deliver nothing.**

**Found by** a model reviewer of the promises: the requirements promise delivery along any chain of meetings, and the conditions exclude some. No change was built. These are the arguments.

| exclusion | effect | why it stays |
|---|---|---|
| Link class | A relay's uplink omits the archived entries of boards that it has not heard of, which costs a round trip. | The relay cannot know whom it will meet, so it would have to download the whole fleet's history by satellite. The requirements also scope delivery to overlaps. `--courier` chooses the other side. |
| Budget | A relay refuses what does not fit. | No finite disk carries every chain. The default holds any transaction. |
| Backlog | A relay refuses more than 3,000 archived entries on its own boards that it could not show. | The requirements also bound hold-back queues. Archives keep those entries, and the tablet behind the relay asks for snapshots. |

No fix of the first keeps R13. Take two histories that are equal until the relay's uplink meeting ends. In one it then meets the tablet, and in the other it never does. It downloads the same bytes in both.
B2 requires the tablet's edit among them in the first, and R13 forbids it in the second. The tablet can have any board, so only the whole fleet's history would do.

**Test.** `unknown_board_takes_one_round_trip`. This is a [stated limit](../decisions/delivery-limits.md#a-board-that-the-relay-has-not-heard-of). The hop limit [is fixed](joins.md#join-beyond-hop-limit).

## checker-requires-lost-create

**The checker required an item whose create was lost with every disk.**

**Found by** a model, in a campaign of 600 new seeds with `--seasons`.

**How it showed.** Seed 1100304 failed with "it is missing", although no device had the transaction any more.

**Cause.** The set-up had an item with the same id on another board. The checker counted that as a lasting item on the board of the create.

**Fix.** The set-up's item counts only on its own board. A create that survives is required as before.

**Test.** `checker_requires_lost_create`.

**Cost.** None. The engine is unchanged.

## checks-miss-data-loss

**The model test, the simulator and the audit passed a release that loses data.**

**Found by** independent model testers, who showed K1 to K4 on a release that had passed every check.

**Cause.** The checkers excused a task that an expired delete had destroyed, and let either of two concurrent writes win at any time. The loads had no duplicate id that is a prefix of
another id, no idle days, no added archive, no crew that waits for a join together, and no revocation before damage.

**Fix.** Both checkers reject a delete that wins after a read has shown it to lose. The loads have those inputs. This is what they report on the engine of `fddf0b0`:

| check | failures | what shows |
|---|---|---|
| Model test, `random_executions_keep_every_promise` | Seeds 0, 1, 3, 5, 11, 14 and 20, where it stops; none of 1,500 without the prefix ids | K2 |
| Model test, `random_joins_of_crews_keep_every_promise`, without the prefix ids | Seeds 222, 257 and 296 of 300 | K3: a summary does not follow an entry that it claims |
| `fleet campaign --seasons` | 11 of 200 seeds | In four the archive lacks a task, as in K1. In six a tablet does, as in K2. In one a field has a wrong value. They were not traced further. |
| Audit, `lifecycle` | 2 of 3 seeds | K1: a moved task is gone in the end. K2: a tablet lacks a task that nobody moved or deleted. |
| Audit, `compaction` | 1 of 3 seeds | K2 |
| Audit, `revocation-and-damage` | 3 of 3 seeds | K4 |

The audit ran the released binary. The other two were built from that commit with the present checks, and with the two accessors that the model test needs.

The assertion on heads alone did not find K3 in 1,500 seeds. It needs a holder that is behind its crew mate, and two joiners with equal boards that meet without relay data.
The simulator and the audit have not shown K3. The simulator has no revocations, no damaged files and no boards that are created or closed in mid-run, so only the audit has those.

**Checks that were weakened, and are restored.**

| check | now |
|---|---|
| The audit's campaigns added a minute to each round trip, which also started an eviction | They add nothing. The scripted chains add one second, since a tablet tells further news from the same news by the archive's time in seconds. Without it, 12 round trips within about a second delivered nothing. |
| Nothing opened 600 API connections at once | The case `connection-burst` does. The console's test keeps its batches, since its client can exceed the 3 s that a connection gets for its token. |
| After a write-off the audit checked no item | It requires whole transactions in the end, and each task on one board. |

**Cost.** 200 seeds of `--seasons` take about 60 CPU seconds.

## ci-overloads-link-cases

**CI measured link bytes while its builds overloaded the machine.**

**Found by** CI.

**How it showed.** `links/short_round_trip` failed once: a crew of five took 327 kB instead of 152 kB. All stages ran side by side.

**Cause.** That run has no trace. With random pauses of the nodes of up to 2 s, 4 of 60 runs exceeded the limit, and 1 of 60 with 0.4.0, in two ways.

1. A crew mate that does not confirm a claim within 500 ms leads too, as designed.
2. A tablet's own live reconnect takes the proxy's only connection. That session relays, unlike the case's, and downloads 240 kB after the crew is current. The case counts them if another tablet is slow. 0.4.0 downloads the same.

**Fix.** The engine and the case are unchanged. `.ci/run` runs its stages in four groups, and this suite alone in the last. A stall of the machine can still fail the case.

**Test.** That case.

**Cost.** A longer CI run.

## simulated-relays-leave-devices-behind

**Two simulations without direct meetings ended with undelivered transactions.**

**Found by** the simulator, on new seeds.

**How it showed.** Of 1,500 seeds of `fleet campaign --relays-only` from 700000, seed 700112 ended with 398 undelivered pairs and seed 700695 with 47. Both gave the same counts on 0.4.0.

### Seed 700112: the engine

**Cause.** A gateway dropped all its boards one retention period after its last meeting with an archive, also those for which a stale tablet had an open request. That tablet always came later, so it stayed stale.

**Fix.** A gateway without a recent archive joins no further board, but keeps each that it has while a neighbor needs it.

**Test.** `simulated_relays_leave_tablet_behind`, and `a_gateway_that_has_met_no_archive_for_the_retention_period_still_serves_its_boards`.

**Cost.** Those boards stay in its memory, within the relay budget. Not measured.

### Seed 700695: the checker

**Cause.** The first archive was wiped, and the second had no contact afterwards. Every transaction follows the set-up entry, which has no author in the scenario, so only the second archive had it. The wiped one rightly held back all 317 entries that the couriers returned. The checker requires a chain of meetings for a transaction's whole causal past, but left out that entry.

**Fix.** Nothing is due at a wiped archive while it shows nothing and no archive with the set-up has had any contact since. The scenario and the seed are unchanged.

**Test.** `simulated_relays_leave_archive_behind`.
