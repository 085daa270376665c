# The parts of the state

> `State` became parts with private fields and their own events, so that each invariant has one owner. `Replica` became a staging area and ordered tasks.

## Problem

`State`, `AddedState`, `Volatile` and `Counters` had 95 public fields. Any module could assign any of them, and three stated rules were false or unchecked:
eviction, write-offs and recovery assigned durable fields and had to remember a save point; a session changed the private boards through a mutex inside the
immutable view; and a gateway was whatever had `own_dependencies`. `AddedState` grouped fields by the release that added them.

## Counts

From the sources of the core, before the first step and after the second, without the features that landed in between.

| | Before | After |
|---|--:|--:|
| Public fields of the state | 95 | 0 |
| Parts with private fields | 0 | 16 |
| Methods of `State` | 227 | 180 |
| Of those, callable outside `state` | 160 | 118 |
| Files outside `state` with an `impl State` | 5 | 0 |
| Enums of events | 1 | 16 |
| Events, and the most in one enum | 63, 63 | 81, 15 |
| Lines with a boolean `is_archive` | 198 | 53 |
| Files at the core's root | 28 | 5 |
| Lines of `state` | 5,614 | 8,338 |
| Lines of the core | 55,558 | 57,983 |

The method counts leave out the 19 getters that a macro defines. The remaining booleans describe peers, the wire, released formats and `ReplicaConfig`.

The core grew by 2,425 lines. A review had expected a smaller core, and 30 methods. Privacy costs getters, constructors and mutators, and longer expressions
that rustfmt splits. Most methods of `State` are set algebra over the visible cut, the archived cut and the log, and belong to no single part.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reads | Private parts with getters. The seven most used values also have a getter on `State`. | Public parts can be replaced whole from outside. With only `state.visibility().cut()`, most one-line set expressions would take three lines. |
| Transitions over several parts | The event's module writes its own part, and calls named mutators of the others. | A pure `apply(&mut self)` for each part fits no join, leave, step or write-off. A central dispatcher needs setters for everything. |
| Rules that only read | `RelayBudget` and `SnapshotNeeds`, which borrow the state. | Methods of one part would each take three other parts as arguments. |
| Conversions and the board mirror | One inert `StateImage`, from which each part builds itself. | Public constructors with up to eight arguments, or setters, which defeat the privacy. |
| Released events that have no present one | Variants of `UpgradeEvent` that are never serialized. | Public mutators for `migration`, which the replica could call too. |
| Removals from the log | An event that invalidates the journal, so the flush writes a save point. | Deleting the explicit save points as well would move the point at which a full disk fails. They stay. |
| Private boards | The session delivers `SharedBoards`, and its response waits for a view that shows it. | Moving the mutex beside the state only renames the exception. In the `Hub`, a host that forgot to connect it would cover a shared board. |
| The cycle through `RecoveryRecord` | The store takes encoded records. | Moving `Birth` and `RequestCopy` into `types` would open their fields. |

A plain delivery does not suffice for private boards. A full disk rolls it back, and the response would wait for good, as in the case
`full_tablet_with_new_board_hangs_meeting`. So a roll-back keeps the boards shared, which is always safe, and a session that only serves still delivers them.

## What differs

- The first response that names a new board waits for one ingest.
- Maintenance journals two changes that it used to make only in memory: it removes the learned dots that are archived, and the checkpoints of a wrong clock.
- A flush has five more checks: the role, the cuts of snapshots, the applied write-offs, the directory and the order of archive times.

`ridgesync fleet campaign --seeds 40` printed the same output before and after each step. It prints the counts of 20 protocol paths, and so is no proof of equal bytes.

## Method

Renaming fields by text fails, because sessions, codecs and `RecoveryState` have fields with the same names. Fixing compiler errors takes many rounds, because one
error hides the next. Marking every field `#[deprecated]` gave the exact span of each use in one run of 28 s. That script still went wrong twice: it rewrote
`visible: stored.visible` in struct literals, and it renamed an unrelated `Origin` in `duplicates`.

The cycles that run through the names which the crate's root exports are invisible in `use crate::module` lines. The test `module_layers` found two that reading had
missed: `duplicates` and `state` through `Notice`, and `state` and `replica` through `MAX_BOARD_NAME_LENGTH`.

## The replica

Every method of `Replica` could use all its fields. `advance` was one boolean expression without a stated order, and `roll_back` reset 15 fields by hand.

| | Before | After |
|---|--:|--:|
| Fields of `Replica` | 26 | 4 |
| Its methods | 219 | 53 |
| Of those, public | 46 | 46 |
| Files with an `impl Replica` | 36 | 12 |
| Fields and methods of `Staging` | | 9, 17 |
| Lines of `replica` | 5,717 | 6,360 |

| Question | Chosen | Rejected, and why |
|---|---|---|
| Jobs without progress | Functions of `Staging` | As its methods, they would only rename the god object. A unit struct for each owns nothing. |
| The list of tasks | An enum, an array and one `match` | With a trait, every task would get one context with all that any of them needs. Now a signature shows which tasks use `ImmediateRepair`, and that joins use the frontier. |
| A mutation outdates a task's result | It sets a mark in `Invalidations`, which the task takes. | Passing the tasks to `record` would give every function all tasks again. |
| The reset | A roll-back constructs new tasks. | With a `reset` for each, a task can forget a field. The one value that must survive is the time of a failed translation. |
| Forks of the simulator | A passive `Author` | Without any flag, each fork of an archive would write the repairs that the original writes too. |

`Staging` has nine fields, where four were planned. Tasks also allocate dots, wait for downloads, and compare with the flushed state. The functions on it can still
reach the whole store and state: what became private is each task's progress, the journal record and the changes.

A script did the mechanical part from a table of each method's owner, so it could be run again on others' changes. `fleet campaign --seeds 40` printed the same
output before and after. The only intended difference is that a flush which breaks an invariant fails with `StoreError::InvariantViolated` instead of `Io`.

## Durations

The core had 83 constants of times outside its test modules, and `Tuning` had five durations, of which the simulator varied two. Now `Tuning` has 70 in eight groups,
and 66 of them have a range. 21 constants remain: those of formats, those that the replay of an event reads, clock tolerances, the limits of alerts, and one
estimate. A replay under another value would give another state, and a restart can change `Tuning`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When they vary | With `--random-durations` | In `Tuning::from_seed`, they would have changed the course of every seed that CI and the tests pin. |
| The draw | The default, either end, or a uniform value, from a hash of the seed and the field's name | With one bit position each, as the thresholds have, every new field needs a free position, and 64 bits do not suffice. |
| Dependent values | Ranges that do not overlap, such as a keep-alive of at most 10 s and a departure of at least 12 s | Deriving one from the other would hide the default. |

The ranges are judgements, mostly a tenth to four times the default. With them 500 direct seeds, 400 with seasons, 200 without direct meetings, 30 with backlogs and 200
with repeated requests and alerts passed at the first attempt, so the variation has found nothing yet. Those runs preceded the ranges of three durations. Which of the timers those runs reach is not measured.
Without the option, `fleet campaign --seeds 40` printed the same output as before.
