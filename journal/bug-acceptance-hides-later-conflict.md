# K66: a new overdraw was never listed if its count had once been accepted

**Found by** an independent model tester of items.

**How it showed.** A count of -1 was accepted, restocked and overdrawn to -1 again. No device listed it.

**Cause.** An acceptance stored only the conflict's id, which hashes the value, and was never removed. `duplicate_id` and `edit_after_close` had the same fault.

**Fix.** An acceptance also names the item's key and the stamp of the last write that its user saw, and closes the conflict only up to that stamp. One of 0.4.0 holds up to its own stamp. The old field is still written, with the value `false`, which 0.4.0 ignores, so it closes the conflict there too.

That needs equal stamps on all devices. A state transfer gave every addition the transfer's latest stamp to save bytes; it now keeps the real one, which the codec could already express. An addition to a count below zero follows that count's stamp also under a slow clock.

A tablet that gets a transfer from a 0.4.0 peer still has the later stamp, and can list an accepted count again.

**Test.** `negative_count_hidden_by_old_acceptance`, and `tests/meetings/acceptances.rs`.

**Cost.** A state transfer carries one stamp for each changed counter. docs/results.md has the bytes of the whole catch-up.
