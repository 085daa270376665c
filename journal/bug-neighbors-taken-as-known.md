# After a restart, a tablet did not tell its peers of its neighbors' boards

**Found by:** an independent model tester of the core.

**Symptom:** A relay that it met every two hours never carried the board of a tablet two meetings away.

**Cause:** Any meeting since the neighborhood last grew counted as having told the peer, and a restart reset that time.

**Fix:** A tablet stores for each peer a hash of what that has confirmed, and sends the boards again when they differ or after
four hours.

**Test:** `progress/restart_withholds_neighbor_boards`.

**Cost:** Not measured.
