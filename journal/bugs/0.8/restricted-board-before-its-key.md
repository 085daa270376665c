# A restricted board arrives before its key

> A device without statements stored plain text on a restricted board, and members showed U+FFFD.

**How it showed.** The review of 0.7.0 cut meetings directly after a grant or a withdrawal. An archive without any statement showed sealed text, accepted
a write in plain text, and served it to a tablet without the grant. After a withdrawal, members showed U+FFFD for a dose, and the key later changed the value without an event.
A new tablet listed a sealed alert.

**Cause.** Two faults, each enough to hide the other. A tablet's first flight has its upload, and notices wait for the peer's `Hello`. And "no statement" meant "no access
groups in this fleet", which switched off the presentation and the write guard.

**Fix.**

- Every view has a presentation. Every write has a guard, except a transaction that names no board with the marker.
- A member withholds a board with a value whose key it lacks. It reads as `joining`. History omits such a field.
- Each change of a group's keys lists its boards in `replaced_boards`.
- An upload before the peer's `Hello` ends before the first entry that needs a notice (`session/notices/first_flight.rs`).

| in the first flight | notice that it needs | handling |
|---|---|---|
| An entry on a restricted board | Grants and withdrawals | Waits |
| A known copy of a repeated request | `Duplicates` and its proofs | Waits |
| A placeholder or a reissue | The write-off | The receiver already dropped it (`precedes_write_off`) |
| An alert | Its key | Is sent, and hidden until the key arrives |

**Options.** Holding back each upload of a device with any notice costs every fleet with one revocation a round trip. Remembering the digest that an archive had is wrong after its restore and with two archives.
Buffering at the receiver loses the upload in each cut meeting whose digests differ.

**Cost.** An upload to an archive takes one more round trip from its first entry on a restricted board. Other fleets send the same bytes. A read in a fleet without groups scans the ids of the active boards.

**Left.** A write without a tag or a precondition is accepted on a withheld board. It is sealed under the keys that the device has, as it would be without the unreadable entry. Status counts such a board as active.
A revoked tablet never gets its withdrawal, and keeps showing what it has. On an archive without the grant, `holders` lists a restricted transaction's item ids, which are not secret.
**A new way to send entries before the peer's `Hello` must call `count_entries_before_notices`.**

**Tests.** `safety/upload_precedes_first_grant`, `answers/upload_precedes_rotated_key`, `answers/late_key_has_no_change_event`, `answers/alert_precedes_first_statement`;
`tests/node/missing_keys.rs` for stores that 0.7.0 has left so; `entry_on_a_restricted_board_never_precedes_a_statement`, with a mutant.
