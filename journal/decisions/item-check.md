# Checking items during conflicts

> Checking a task in every read during a conflict.

## Problem

The checker judged a task with concurrent moves only at the end of a run, since 0.3.0 gave it no right state before its repairs had spread. So it passed a
tablet that showed a draw with its edit reverted, or one task twice, for 72 hours. The new move rules promise a right state in every read.

## Options

| Option | Verdict |
|---|---|
| Replay the engine's rules, with its stamps | Clients do not see stamps, and a second copy of the rules would share their mistakes. Not built. |
| Let any conflicted task be absent, since it may be pending | Passes an engine that loses tasks. It was the interim rule for ten minutes. |
| Record the pending tasks, and judge a whole read against what its device has applied | **Chosen** |

## Each change to the checker

| # | Change | Direction |
|---|---|---|
| 1 | For a task with concurrent moves, an operation that the device has applied on any active board counts as having reached all of them. A value or a location that it overwrote is a violation of `atomic`. | Stricter |
| 2 | A read shows such a task on at most one board. It shows it, or lists it as pending, on at least one if every board on which it can be is in the read. | Stricter |
| 3 | If the device stores the boards of the task's creates and of every operation that it has applied, nothing else can have reached it. Then only those operations count, and the task must not be pending. | Stricter |
| 4 | Otherwise such a task may be pending instead of shown. No other item may be, and none at the end. | Weaker, as the new rules require |
| 5 | An id with several births (creates on two boards, of two kinds, or concurrent with a move or delete) may be on any board that an operation put it on, also with a suffix. Each value must be one that was written to the id. Before, one item with one location was assumed. | Weaker, as the new rules require |
| 6 | Such an id has at most as many copies as creates. A create that follows every delete must exist at the end, and two such that cannot merge must both exist. Before, an id created on two boards was exempt. | Stricter |
| 7 | A move may be refused with `item_exists` if the id has several creates. | Weaker, as the new rules require |
| 8 | After a write-off, an item is exempt on a device that has not applied one of its operations in the written-off entries' causal past. | New |
| 9 | In a scenario of up to 2,000 events, the simulator reads every board after every write that changes one, instead of only after meetings. | Stricter |
| 10 | A task may be absent if a delete that is concurrent with one of its moves is older than the retention period, whatever followed the move. | Weaker, as the new rules require |

## Injected defects

The model engine of `check/tests` has one defect for each rule. The first four are right again in the final read, so the previous checker's end check cannot see them.

| Defect | Failing seeds of 100 |
|---|--:|
| None (500 seeds) | 0 |
| A task that was moved twice is on two boards | 34 |
| An edit that is concurrent with a move is missing | 61 |
| A conflicted task is on no board | 70 |
| A conflicted task is pending although its device stores every board | 70 |
| A create removes a moved task with the same id | 9 |

## What it found

With slot expiry, 3 of 600 campaign seeds fail (373, and 143 and 182 with `--relays-only`): a tablet that stores every board lists a task as pending, or shows it on a
board that it has left. Each passes with a retention period longer than the scenario. Slots are no longer removed (move-rules.md, "Expiry").

## What is left out

- With more than 200 boards the simulator records hashes, so a large fleet's items are checked only at the end.
- The known fields of a pending task are not checked.
- Rule 5 gives up the order of writes within each of several items with one id.
