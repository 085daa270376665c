# The rows of the stamp bounds fill short windows

**Open.** Found by an independent model tester, on real nodes. The fix that sends all rows before a catch-up caused it, and 0.6.0 does not have it.

**How it shows.** A fast clock keeps editing 10,000 tasks of another board. A tablet's small edit arrives in none of 40 windows of 19 kB, in 4 of 20 of 24 kB, and in 11 of 30 of 40 kB. Without further edits, windows of 10 kB stall too.

**Cause.** Inferred from the thresholds. After a decline, `send_remaining_rows` queues the rows directly behind the response, so both share a TLS record of 16 KiB. A request for rows is also answered with 8 kB or more in one write.

**Not fixed.** No code was tried. The sender could end its write after each bucket, and send the remaining rows only once the response is acknowledged.
The earlier fix stays: without it, over 128 such tasks make edits beat later ones.

**Test.** `progress/bound_rows_fill_short_windows`, an expected failure.
