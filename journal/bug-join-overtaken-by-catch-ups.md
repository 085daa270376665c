# K58: A join through a courier never ends while the joiner's own board is always fresher

**Open.** No fix keeps the other promises. **Found by** an independent model tester of replication.

**How it shows.** Each day a courier leaves the archive, a transaction then writes on both the crew's board and the joined one, and the crew's leader downloads it with `"relay":false`. The joiner meets the leader, and then the courier. The join is open after 30 days.

**Cause.** A snapshot needs the joined board's slices up to the visible cut, which is always one transaction beyond the courier's.

**Why no fix exists.** On day *d*, only the archive and the author have the slice of that day's transaction on the joined board, and the joiner meets neither. The join can complete only in a meeting with the courier. At that time one of these must hold:

| Option | Breaks |
|---|---|
| The joiner shows the transaction on the crew's board, and activates the other without it. | Atomicity |
| It has shown the transaction, and takes it back. | What a device has shown stays shown. |
| It has not shown it, after a complete meeting with the leader. | A tablet catches up on its own boards in one meeting. It cannot know whether a courier will come, so an open join would hide the crew's edits for days. |
| The leader has downloaded the slice. | `"relay":false` downloads only what the device's own boards need. |

The join completes once the leader relays, the courier comes first, or the joiner meets a holder that is as fresh as it is.

**Test.** The case `join_overtaken_by_catch_ups`, which is expected to fail.
