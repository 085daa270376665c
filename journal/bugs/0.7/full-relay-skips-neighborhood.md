# A live relay with a nearly full budget stopped passing edits on

**Found by** an independent tester of the core. 0.6.0 has it too.

**Showed as** a tablet that lacked 4 kB of archived edits after 200 s, behind a relay with live local sessions and 440 spare bytes.

**Cause.** On a local link, a later round did not ask for the neighborhood again while any bytes were spare, and relied on the request for all archived entries. That takes only what fits, whereas the neighborhood may evict.

**Fix.** Once that response has ended, the round compares the log with the peer's archived cut, and asks for the neighborhood's boards on which new entries are missing.

**Test.** `progress/full_local_relay_stops_passing_edits`.

**Cost.** One comparison of sets in each such round, and one more request where entries are missing. Not measured.
