# Parallel handshakes exceeded the session limit

**Found by:** the project's own audit.

**Symptom:** A node had 4,104 sessions against a limit of 4,096.

**Cause:** The count was compared only before the handshake.

**Fix:** It is compared again after the handshake, under a lock that is held until the session counts.

**Test:** `progress/session_limit_with_parallel_handshakes`.

**Cost:** Not measured.
