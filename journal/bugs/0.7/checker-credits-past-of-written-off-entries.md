# The checker took the past of a written-off entry as delivered

**Found by** CI's simulated campaign `--relays-only --retries 5 --alert-interval 8`, seed 69.

**How it showed.** `undelivered_count is 12; the first: hq lacks 1000002007b812a-275`, with at most 1,484 held back and 814 written off.
The seed had passed before entries became longer, so the first guess was a stalled relay.

**What happens in the run.** The archive is restored to time 0, and its only link is a courier with a budget of 120,000 bytes. That budget is full on each
final trip, and each trip brings the archive further entries. With six more trips before the write-off, all six devices equal the archive and nothing is written off.
Without the write-off, the unchanged meetings leave no pair undelivered. The courier first stores entry 275 after its last meeting with the archive, and the
checker itself never counts on this courier (it has no *room*).

In its last meeting the archive receives entry 1320 of another tablet, but not 1292 to 1319, and the scenario's last event writes those off. The archive then
shows 1320. That entry follows 275 only through written-off ones, and [that order is lost](../../../docs/reference/guarantees.md#lost-and-old-disks).

**Cause.** The checker's rule of causal order excused 275. But its delivery check still credited the archive with the whole causal past of all that it shows, as
if a meeting had brought it. So 275 was due, although no chain of meetings could deliver it. The same credit made the checker expect the archive to pass 275 on.

**Fix.** In the checker; the engine is unchanged. A transaction in the past of a write-off that an active board still lacks is credited only when the device
shows it, or when a meeting offers it. Successors of what the device shows stay due without that past. Runs without a write-off are judged as before.
A transaction on other boards than the device's is still credited, since clients cannot see whether it has arrived. That can only report too much.

**Two gaps in the first fix**, found by an independent review. Both made the checker report too little.

- It withheld the credit for the past of every written-off entry, even from a successor that follows none. The causal rule excuses the same transactions,
  so nothing reported them. Now each newly shown entry credits its past, less that of the written-off entries that it follows.
- A delivered successor of a written-off entry was not due while that entry's past was missing. Now a written-off entry waits for no other writer's entries,
  once the device has written it off, or has met or been answered by an archive that knew of that.

**Two further gaps**, found by a second independent review. The checker of 0.6.0 had reported both.

- With a1, a written-off b1 and a2, a device could show a2 without a1, since a1 also precedes b1. The checker now keeps a second graph without the edges that a write-off can remove:
  those from an entry to another writer's entry which precedes a written-off one in its past. Each writer's own order stays, and so does what its earlier entries follow.
- A tablet that does not relay waited for the past of a written-off entry, so a successor that another tablet had delivered was not due. It now follows the same rule as the other devices.

A successor still waits for the earlier entries of the written-off entry's own writer. The optional `--deadlines` check still waits for the whole past.

**Test.** `the_past_of_a_written_off_entry_is_due_only_after_a_meeting_could_bring_it` and
`an_archive_passes_on_the_past_of_a_written_off_entry_only_after_showing_it`. Each also has the case in which the transaction is still reported as undelivered.
For the two gaps: `a_write_off_excuses_no_predecessor_of_an_entry_that_does_not_follow_it` and
`a_delivered_successor_of_a_written_off_entry_is_due_without_that_entrys_past`.
For the further two: `a_write_off_excuses_no_earlier_entry_of_the_same_writer` and `a_tablet_that_does_not_relay_takes_the_successor_of_a_written_off_entry`.

**Cost.** In a run with a write-off, the checker walks the causal order once for each writer, and scans a device's absent transactions at each step. While one of them is excused,
it also computes the past of the newly shown entries. Not measured.
