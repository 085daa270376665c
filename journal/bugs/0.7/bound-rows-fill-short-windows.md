# The rows of the stamp bounds filled short windows

**Found by** an independent model tester, on real nodes. The fix that sends all rows before a catch-up caused it, and 0.6.0 does not have it.

**How it showed.** A fast clock kept editing 10,000 tasks of another board. A tablet's small edit arrived in none of 40 windows of 19 kB. Without further edits, windows of 10 kB stalled too.

**Cause.** A proxy that printed the length of each TLS record showed two.

- After a decline, the response shared a record of 16,406 bytes with the start of 230 kB of rows.
- A request for buckets was answered in one record of 10 to 16 kB, of which a short window stored nothing.

**Fix.** A write of buckets ends at 1 KiB. The declined rows start a write, and follow an acknowledgement that the peer has sent after the last new stream, so that its requests for relay data come first.
The edit now arrives in the 6th window of 19 kB (20 of 20 runs), and without further edits in the 17th of 10 kB, with all rows (one run).

**Rejected.** Sending the declined rows after the peer's `Synced` would deadlock: a tablet sends its own only after the archive's.

**Cost.** About 2% more bytes for buckets. A meeting with a declined offer ends at least one round trip later. Release 0.6.0 still needs fewer windows, since it sends the floor at once.

**Test.** `progress/bound_rows_fill_short_windows`, and in `meetings/clocks.rs` `requested_rows_leave_in_short_writes` and `declined_rows_follow_the_relay_data_of_a_short_window`.
