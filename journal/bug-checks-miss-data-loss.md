# The model test, the simulator and the audit passed a release that loses data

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
