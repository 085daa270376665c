# Activity in the camp made the travelling reply useless

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** After a tablet had created a board, or a visitor had met the gateway, the import applied no board.

**Cause.** A rebase needs all active boards. A session covers a created board by the foreign writes, and lets a gateway drop the boards that block it.
An import did neither.

**Fix.** Snapshots travel with the foreign writes, and a gateway leaves the absent boards if that gives the rebase.

**Test.** `progress/new_board_makes_tablet_refuse_reply`, `progress/visitor_makes_gateway_refuse_reply`, and
`a_bundle_may_lack_a_board_only_while_no_other_device_has_written_on_it`.

**Cost.** A gateway serves the dropped boards again only after the next round trip.
