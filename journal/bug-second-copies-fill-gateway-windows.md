# Further copies of an archive's transactions filled a gateway's satellite windows

**Found by** an independent model tester of the fix that added [second holders](bug-holder-and-archive-restored-within-days.md), before any release had it.

**How it showed.** A gateway with a daily quota of 100 kB downloaded 2.6 MB in 8 hours, although a second archive stored those transactions.

**Cause.** Every entry got two holders, of any length. Also, another archive became a holder only at the start of its next session.

**Fix.** Only the entries of a holder that meets just relays get a second one, and on an uplink only short ones. Each inventory of another archive makes it a holder of what it shows.

**Test.** The regression case `second_copies_fill_gateway_windows`.

**Cost.** None.
