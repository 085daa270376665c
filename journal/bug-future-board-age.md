# A stored board age that was ahead of the clock made stale boards look current

**Found by** independent model testers of the clients and of the core.

**How it showed.** After a clock reset, a board of 5 hours was current "just now". After two fast clocks were corrected, `current_as_of_s` stayed 30 days ahead through later meetings.

**Cause.** Only an arriving age was compared with the clock. A stored one was shown as it was, and outranked every right one.

**Fix.** A node gives `null` for an age that is more than 5 minutes ahead of its clock: in the status, the boards, a sync report and the devices. The next delivery removes such ages, so that the meeting brings a new one.

**Test.** `clock_reset_makes_board_look_current`, `corrected_clocks_keep_future_board_age`.

**Cost.** Not measured.
