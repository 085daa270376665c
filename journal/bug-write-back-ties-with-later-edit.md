# A write-back tied with the edit that followed its retry

**Found by** an independent model tester of retries, before any release had it.

**How it showed.** A crew mate edited a field in the second of a retry, or after a write from a fast clock. The value that the retry had overwritten returned on every device.

**Cause.** The [write-back](bug-retry-after-trimmed-return-reverts-edit.md) has the successor of the retry's stamp. So had that edit, and the greater value won.

**Fix.** A request that may be a retry takes two stamps: its operations write the first, and its entry has the second. Every later entry is then above the write-back, also on 0.4.0. An operation with a stamp of its own skips the successor of what it overwrites. A device of 0.4.0 does not, so its edit can still tie after a write from a fast clock. An [archive corrects that](bug-retry-beats-unseen-edits.md).

**Test.** `write_back_ties_with_later_edit`, and `an_edit_that_directly_follows_a_retry_beats_its_write_back`. `request_after_trimmed_return_is_in_history` checks that history lists such a request. `write_back_ties_with_edit_on_0_4` covers 0.4.0.

**Cost.** The operations of such a request carry their time. Not measured.
