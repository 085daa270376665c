# A recovery forgot `keep_closed`

**Found by** the independent review of 0.6.0.

**Showed as** a tablet that left a closed board which it had joined with `keep_closed`, after damage to its write-ahead log.

**Cause.** The mirror had a board's membership, but not its `Closing`. That also holds the automatic leave, which keeps the board's alerts listed.

**Fix.** `RecoveryRecord::Closing`. A recovery applies it before it replays any entry, since a replayed closing could otherwise make it leave.

**Test.** `answers/log_damage_forgets_keep_closed`, `safety/damaged_tablet_answers_like_twin`.

**Cost.** One mirror record and its sync for each change of a closing. Not measured.
