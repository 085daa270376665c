# Review of the code as a whole

> A review of the code before 0.3.0.

The code grew in parallel parts, each tested by itself. This review looked for what that misses: defects between the
parts, files with several jobs, repeated logic, dead code, and docs that no longer match. It was done by a model.

## Scope

| Pass | Read | Record |
|---|---|---|
| 1 | The code of 0.2.0 (`03b956e`) | Its notes were lost. Only its commits say what it found, and nothing says what it left. |
| 2 | The diff of all source and tests from `03b956e` to `b567f36`, and the docs except the pages of figures | This file |
| 3 | The Rust diff from there to `272a4e1`, and the changes to the audit's existing checks. Not its new case files. | No defect found |

Pass 2 also ran these over the whole tree:

| Check | Result |
|---|---|
| Runs of six equal or equally shaped lines | 69 pairs, 57 of them boilerplate. The other 12 are lists of constants or fields, and imports and set-up in audit cases. |
| Public items without a caller | Five, all public API or used by tests. See "Left as it is". |
| Unused dependencies, `allow(dead_code)`, TODO, broken links and anchors, rustdoc warnings | None |
| Size | The longest file has 461 lines. Five functions exceed 75 lines. |
| The tutorial, and the README's `init`, `enroll` and `node`, taken from the Markdown | They work as typed, with a binary that was already built. |

## Defects

| Defect | Found by | Fix |
|---|---|---|
| A device kept two baselines for every peer that it had ever met, outside the relay budget and on a full disk. Each is as large as a cut, [1.4 MB after a season](restart-cost.md). | Reading | `6307c46` |
| A dot set coded by device overflowed a `u32` if its reference was not a vector: a panic on peer input in debug builds. The property test used only vectors as references. | Reading; a test reproduced it | `12cb024` |
| Importing an export warned about boards whose names differ only in letter case. The warning came from pass 1, and the round-trip property test failed on it. | `.ci/run` | `a7778fd`: the export adds board ids. The test is unchanged. |
| The check for a mistyped counter read only the first 10,000 supplies that contain the id. Also from pass 1. | Reading | `45a1793` |
| `api-address` had mode 0644. | The [audit](promise-audit.md) | `252286e` |
| After a cut session, the node started the waiting repairs and joins, and the simulator did not. | Reading | `Delivery::end_response` serves both. |
| The API page said that a failure changes nothing, which is wrong after an I/O error. | Reading | `78f503f` |
| Pass 1: after a server error, a console form closed as if it had saved other values. | | `75aaaf4` |
| Pass 1: the bindings listed a superseded move for good. | | `1f90079` |
| Pass 1: an export widened the permissions of the file that it replaced. | | `cbb9e38` |
| Pass 1: a scenario time of 1e300 was valid. | | `472c911` |
| Pass 1: the simulator neither paused relay data nor ended meetings like real runs. | | `2c25fa8` |

Pass 3 missed one. It saw that a repair above 64 KiB never fits a share, and assumed that the next short meeting delivers it.
In a busy fleet every catch-up is long, as the audit then showed. `4e602fb` fixed it.

Baselines now expire 14 days after the last meeting with their peer. The retention period was the obvious lifetime, but an
operator can set it to seconds, and a baseline still saves bytes then. A limit in bytes would need the size of each value,
and so a scan of the table or a new store format. The time of each last meeting is stored already.

## Structure

| Finding | Change |
|---|---|
| `session/` had directories for `download` and `gossip`, but the responder's seven files lay among the shared ones. | `9df205c`: `session/upload/` |
| Three modules each built keys of the same table, and two had their own loader. | `6307c46`: `peer_cache.rs` |
| `Stamp::new` and `BoardId::new` had no caller, while five places repeated their bit layouts. A search by name misses an unused `new`. | `b1c04ec` |
| CI checked neither the fleet's scripts nor the types of the audit's tests, and had two ruff configurations. | `e547cd7` |
| The architecture page had no map of the modules. Eleven other pages lagged the code. | `78f503f`, and the commits of those pages |
| Pass 1: the simulator's host, the report, the HTTP boards module and several CLI commands each had several jobs. | `d4aa320`, `472c911`, `f886d86`, `cbb9e38` |

## Tests

No test in the diff was weakened. The repair model now checks determinism in one more workload, and the audit also fails on
decoding errors in a log. The hash of the wire format changed with the protocol version. Two mutants moved with their code,
and the model test still catches both. In the audit's cases on repair shares, the reader now meets the archive without a
proxy, whose close could drop a receipt; the assertions are the same.

The new [power-loss test](fleet-runs.md#power-loss) is as strict as the old one: the same devices and about the same rate,
with more losses and more acknowledged commits, simultaneous losses, and a control that fails on the archive too.

## Left as it is

| What | Why |
|---|---|
| An archive keeps a whole cut for each tablet that it has met within 14 days. | Storing summaries would add a log scan to each session's start. |
| Cached values do not expire for a peer with which the device never became current. | No meeting is recorded for it. They are at most four values for each such peer. |
| One deadline stands for all running catch-ups, so the end of one ends the wait for the others. | It costs a duplicate repair or held-back steps, never a wrong state. |
| No command calls `Recorder::stop_observing`, and nothing calls `Node::sync_with_progress`. | 0.2.0 documents both, and the first is part of the history format and the report. |
| The runner and the simulator each have a `list_contacts`. | One lists pairs and subtracts downtimes; the other lists groups in virtual time. They share the interval arithmetic. |
| The node and the runner's proxy each define the TCP keepalive times. | Sharing three numbers would make them public API. |
| Most CLI commands load the whole board directory, even when given ids. | They print board names from it. |
| `receive_frame` has 100 lines, and three `code` functions of the codec 78 to 92. | The first is one `match` over the responses. The others are the order of the wire format. |
