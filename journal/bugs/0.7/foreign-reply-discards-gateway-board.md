# A reply to another device makes a gateway discard boards

**Found by** an independent tester, on real nodes. The fix that keeps a gateway's visitors from voiding a reply caused it.

**How it showed.** A gateway imports an archive's reply to one tablet, and drops its other boards without a message. A camp then lacks an edit that had reached the gateway, until the next round trip to headquarters.

**Cause.** `rebase_active_boards` calls `leave_gateway_boards` for any newer file of an archive that has one of the gateway's boards.

**Fix.** A reply names the device that it answers, from the export's [`reply_to`](late-file-inflates-every-export.md). A gateway drops boards only for a reply to itself. Any other file that lacks
one of its boards changes none, and the error names that board.

**Test.** `progress/foreign_reply_discards_gateway_board`.
