# K77: devices kept different names of one board

**Found by** independent model testers of operations and items.

**How it showed.** A relay kept the loser of two renames in one second. A tablet kept a name whose rename was written off.

**Cause.** A label broke ties by arrival, and a slot by value. A rename overwrote the only copy of the earlier name.

**Fix.** A label breaks ties by value. A device keeps the name that the first rename replaced, and shows it again when the board has no rename.

**Test.** `relay_keeps_losing_board_name`, `written_off_rename_stays`.

**Cost.** One more name for each renamed board.
