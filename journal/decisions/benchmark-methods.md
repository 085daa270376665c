# How the benchmarks prepare a season and Yrs

As of release 0.4.0. [Test tools](../../docs/internals/tools.md) has the commands.

## A whole season

`measure_targets.sh season-120` measures day 120. All 4,000 tablets restart 1.5 times a day, which makes 720,000 writers. The 200 tablets of the first
incident write for the whole season, and the others for its last three days, so the measured tablets' boards have 120 days of history while the
archive holds 2.7 instead of 36 million transactions. The measured tablets restart and meet the archive every 16 hours of their last eight days, and the
archive starts its periodic work a retention period earlier. The tablets carry no relay data, and do not commit during those days: other writers of their
devices stand in for them.

## Yrs

Yrs is a development dependency. The `yrs` bench target takes the same arguments after `--`, and adds a table with both engines' bytes.
Yrs gets its best case: one document per board, small writer ids, no concurrent edits, counts as plain values, the smaller of its two
encodings, one `zstd -19` stream each way, and no TLS or framing. It keeps neither atomicity nor causal order across boards.

The bench writes the update that each author's document would produce, and one Yrs document for each board applies them all. It fails unless each
document, rebuilt from the earlier state and the measured update, equals its board. `--only-yrs` skips ridgesync. The uneven workload takes about 3.3 GB.

## Prepared directories

- Hour 72 becomes the present. The boards were imported 8 days before hour 0, in the largest transactions allowed, so their creation is past
  retention. Items of a fleet that grew over time would have more distinct stamps.
- Each transaction is committed under its own device's writer as if all devices were always connected. Its stamp and its dependencies follow only
  from what that device shows on its own boards.
- Each named tablet meets the archive at hour 24, and then commits its own transactions alone. Some of them conflict with the fleet's.
- Meetings, joins, leaves and faults are ignored, so a transaction on a board that its device lacks at hour 0 is refused. A scenario without an archive gets one.
