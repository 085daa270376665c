# Without an archive, a restored tablet could not join a board that it had created after its backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** A courier returned every entry, but the board stayed `joining` on both devices.

**Cause.** Only a snapshot activates a board, and no device had one.

**Fix.** While no archive is known, the log has every visible entry. The creator of a joining board then shows it from the log, and serves it to others.

**Test.** The case `restored_creator_cannot_rejoin`.

**Cost.** Not measured.
