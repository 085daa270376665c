# `last_change` took a move for a later edit with the same stamp

**Found by** an independent model tester of the core, with a record of requests under clock skew.

**How it showed.** A slow clock gave an edit the stamp of the move that it followed. A tablet that had the edit only in a snapshot named the move, instead of `null`.

**Cause.** An operation in the log explained every field of the item that had its stamp.

**Fix.** It explains only the fields that it writes or carries. The location, the counters and the engine's markers still go by the stamp alone.

**Cost.** None known.

**Test.** `answers/last_change_takes_equal_stamp`.
