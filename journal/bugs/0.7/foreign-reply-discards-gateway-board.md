# A reply to another device makes a gateway discard boards

**Open.** Found by an independent tester, on real nodes. The fix that keeps a gateway's visitors from voiding a reply caused it.

**How it shows.** A gateway imports an archive's reply to one tablet, and drops its other boards without a message. A camp then lacks an edit that had reached the gateway, until the next round trip to headquarters.

**Cause.** `rebase_active_boards` calls `leave_gateway_boards` for any newer file of an archive that has one of the gateway's boards.

**Not fixed.** No code was tried. A gateway should drop boards only for a reply to its own file, but a file does not name the device that it answers.

**Test.** `progress/foreign_reply_discards_gateway_board`, an expected failure.
