# K8: after a restore, a `request_id` applied twice

**Found by** an independent model tester of operations, and a release check.

**How it showed.** A restored tablet repeated a draw before its transaction had returned, or after it had returned trimmed, and the draw counted twice for good. A repeated `POST /v1/boards` created a second board.

**Cause.** A restored device cannot tell a retry from a first request until it holds the entry whole, and it must commit meanwhile. A board's request id never left the device.

**Fix.** Once the author shows several whole entries with one request hash and equal additions, it commits a compensation with the opposite additions for each but one. The compensation's own hash derives from the request's and its index, not from a dot, so a reissue changes nothing, and the same rule cancels a compensation that a further restore has repeated. Peers of 0.4.0 apply it as any entry.

A board that is created with a `request_id` gets an entry without operations that carries the hash.

What no fix can give: until the first entry returns, the retry has a new id and the count is wrong; a repeated `set` or `move` beats later edits, which are then [written back](bug-retry-beats-unseen-edits.md); and a board that is created again before then exists twice. The device has no information that distinguishes those from first requests, and its writes must stay available.

**Test.** `retry_before_meeting_after_restore`, `request_id_unknown_after_trimmed_return`, `board_request_id_after_restore`, and 60 random histories in `tests/meetings/restores.rs`.

**Cost.** One entry for each board that is created with a `request_id`, and one scan of the own entries when some return. Not measured.
