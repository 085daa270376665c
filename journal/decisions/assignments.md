# Remote assignment

> An assignment is a property of a crew's board, so it needs no new message. A tablet's follower makes its replica set match, and a sync that brings a change runs a second session.

**Problem.** Only a tablet could change its own replica set, and the fleet has 2,000 joins and leaves a day.

| where an assignment lives | verdict |
|---|---|
| A signed notice | Every device would get and keep every change, ahead of its catch-up, and dispatch would need the fleet's key. |
| A record like an alert | It could address a tablet that follows nothing, but alerts expire and have no order. |
| Items on an ordinary board | No change of the core, but 400 rows in each query and export of the crew. |
| **Fields of a board's properties** | Chosen. Like accepted conflicts, they are no items. Causal order, merging, relays, `holders` and history come with the transaction. |

None of the rejected options was built. The price of the chosen one is that a tablet must follow its crew's board once, and that dispatch cannot move it to another crew.

## Following

Joins depend only on the shown assignment. Leaves need the previous one, which a file keeps: it lists a board before the join and until the leave, so no kill strands one.
Applying each change only once would let a user leave an assigned board. But a backup can have a newer file than database, and its joins would then never happen. So a client's leave is refused instead.

A meeting ends with what was wanted at its start, so a change would cost a second satellite window. `sync` therefore applies the assignments when its session ends, and dials again if that has joined boards.

One meeting can bring an evacuation alert and the reassignment that follows it. The tablet then left the board before anyone saw the alert. Such a leave now keeps the board's alerts, as a closing does,
but for 48 hours instead of 30 days: the board stays in use, and the crew would get each alert of its former divisions.

## Measurements

A development build on loopback, at a load average of about 180. An archive has 8,200 boards of 10 items, and the tablet syncs with `"relay":false`. Each is one run, and ends with no board joining.

| assigned boards | commit of a new set | first sync | one board exchanged | all exchanged |
|--:|--:|--:|--:|--:|
| 10 | 1.6 ms | 2.2 kB, 36 ms | 1.0 kB, 15 ms | 2.2 kB, 32 ms |
| 400 | 3.1 ms | 21 kB, 172 ms | 1.0 kB, 27 ms | 21 kB, 116 ms |
| 4,096 | 28 ms | 212 kB, 536 ms | 1.7 kB, 60 ms | 216 kB, 803 ms |

The guess that checking each view is free was wrong: with 400 boards, a commit took 0.54 to 0.71 ms of CPU instead of 0.32 to 0.44. The follower now checks at most ten times a second. Three alternating runs then gave 0.63 to 0.98 ms, against 0.60 to 1.02 without following.
