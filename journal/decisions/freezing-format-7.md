# Freezing store formats 6 and 7

> Frozen copies of the stored types convert into the present ones, so a change that affects an upgrade no longer compiles.

## Problem

[Format 6 was read](reading-format-6.md) through the present types with a thread-local flag, and format 7 had no fixture. Release 0.8.0 adds
state parts, rewrites the relay state and the lag, and means to delete staged state transfers. Any of those changes would have broken the
upgrade and still compiled.

## Options

| option | result |
|---|---|
| A second flag, for format 7 | Rejected on paper. A deleted field or variant would stay in the present type, and a forgotten attribute still compiles. |
| Frozen types that serialize into the present ones | Rejected on paper. It needs no access to private fields, but the compiler checks nothing. |
| One frozen copy for each format | Rejected on paper. The two differ in 18 fields. |
| **One frozen copy with a `const FORMAT` parameter, and explicit conversions** | Chosen. 900 lines of types and 1,130 of conversions, first generated from the types of `b1624f98`. |

The parts are built through `StateImage`, as for formats 3 and 5, and keep their private fields. The values nested in them (`Lag`, `Coverage`,
`AlertLog` and others) now have fields that are visible in the crate. No mutable reference to one leaves `state`.

The conversion drops nothing yet. A change may drop a partial download or a cache that peers supply again, so the upgrade guide no longer promises
that an interrupted catch-up continues.

## What stays shared

| data | why | guard |
|---|---|---|
| Stamps, sets, births, archive times, rows of bounds, notices, alerts, `RecoveryRecord` | They also occur where no format is recorded: the mirror of transactions, signed notices and bundles. | `legacy/shared_types.txt` pins the bytes of each variant. |
| Entries and slots | An upgrade rewrites neither the log nor an unchanged row of `Table::Boards`. | The fixtures |
| The node's files: attachments, assignments, lineage, saved peers, bundles | They have their own code in `ridgesync`. | The fixtures |
| `CacheKey` | Its variant index was the key, so deleting a variant would have given its values to the next. | Each key has an explicit first byte. |

## Check

For one run, the decoder asserted that each converted save point and event of the format-7 fixture serializes to its stored bytes. That held
for all 186 save points that the tests opened, and for 39 kinds of events. The other kinds were generated in the same way, and only the compiler
has checked them. The assertion is not kept, since it holds only while format 8 equals format 7.

## Left

- A converted journal is still replayed by the present `apply` functions. A change of what an event *means* compiles; only the fixtures and the stages `upgrade*` catch it.
- To delete state transfers, drop the staged one, but keep the effect of `TransferEvent::Applied` in old journals: collect `Started` and `Extended` in the
  decoders of formats 3, 5 and 7, emit one `#[serde(skip)]` variant of `UpgradeEvent`, and move `State::apply_transfer` and the reader of differences to `legacy`.
- The records of a bundle use present types. A change needs `FORMAT_VERSION` 8 and a frozen reader of version 7.
- Outside `legacy/` stay `types/released_stamps.rs`, which each write calls, `state/upgrade.rs` and `state/directory/released_labels.rs`, which write private fields, and `items/translation`.
