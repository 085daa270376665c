# U1: a gateway that stayed connected stopped passing on reports

**Found by:** an independent model tester of the console.

**Symptom:** 8 of 30 tablets were missing from the fleet view, and none was confirmed.

**Cause:** The budget for other devices' reports was per session, and a live one never ends.

**Fix:** The budget grows every 30 s, waiting reports are sent without a further change of the state, and devices that the peer
has not heard of go first.

**Test:** `tests/meetings/reports.rs`.

**Cost:** At most 1 KiB more every 30 s on a gateway's uplink, by construction.
