# Stale tablets made a gateway's snapshots start again in every window

**Found by:** an independent model tester of the fixes to links.

**Symptom:** With snapshots of 155 kB and windows of 100 kB, two of three tablets were still stale after 30 windows.

**Cause:** Between two windows, a tablet completed the gateway's partial snapshot from its own outdated one. No history could
bring that forward, so the gateway asked the archive for the board from its start.

**Fix:** A partial snapshot within the archives' history takes no piece from before that history.

**Test:** `progress/stale_tablets_restart_gateway_snapshots`.

**Cost:** Not measured.
