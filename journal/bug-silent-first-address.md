# K56: a peer's second address was never tried if the first was silent

**Found by:** an independent model tester of field use.

**Symptom:** A host name with a broken IPv6 route and a working IPv4 address was never reached.

**Cause:** One timeout covered all addresses, which were tried in sequence.

**Fix:** The next address is dialed after 3 s without an authenticated connection, while the earlier attempts stay open.

**Test:** `progress/peer_name_with_silent_address`, and `a_silent_address_does_not_prevent_the_next`.

**Cost:** Not measured.
