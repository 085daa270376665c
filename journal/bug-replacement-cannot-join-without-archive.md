# Without an archive, a destroyed tablet's replacement could not join its board

**Found by** an independent model tester of the operator's tools.

**How it showed.** A mate stored all transactions of the board whole, and the replacement downloaded them. Its join never ended.

**Cause.** Only a board's creator joined it from the log. Any other device waited for a snapshot, which no device had.

**Fix.** While no archive is known, the log has every visible entry whole. After a meeting that brings no snapshot, a device therefore joins from the log each board on which it can show an entry, or whose creator is revoked (`join_unserved_boards`).

**Test.** `replacement_cannot_join_without_archive`, and `without_an_archive_a_board_is_joined_from_the_entries_of_a_relay`.

**Cost.** In such a fleet a join through a relay can first show the board as old as that relay's entries. Each meeting with an open join reads the log once. Not measured.
