# An archive's long entry never got a new holder on an uplink

**Found by** CI, as a failure of `safety/live_peer_gets_no_second_copy`, and traced by the review of 0.6.0.

**How it showed.** After its holder was revoked, an `archived` transaction of 16 kB had one copy for 20 days, and was lost with the archive's disk. It took only a handshake
of over 5 ms, which makes an undeclared link count as an uplink.

**Cause.** Offered copies travelled on an urgent stream, so a limit of 4 KiB protected the uplink, and a longer entry was never offered there except to a gateway. The offers of a live
session were also never confirmed, and a device pinned all that it was offered.

**Fix.** The stream's priority protects the link instead: [second copies](../../../docs/internals/protocol.md#second-copies) follow all other entries. An offer has at least one entry of any length,
the receiver confirms what it has stored, and concurrent sessions offer different entries. The rule for gateways and the list of long entries are deleted.

**Test.** Both cases passed 20 of 20 runs, half of them with a delayed handshake. `meetings/second_copies.rs` has 200 kB in windows of 30 kB, a live confirmation, and concurrent and interrupted offers.

**Cost.** Two messages. While entries lack a holder, a meeting on an uplink completes after up to 16 KiB, or one long entry, more. The time until the tablet is current is not affected by design, and was not measured.
