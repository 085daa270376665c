# An export dropped a pending supply's counters

**Found by** the review of 0.6.0, in its test of clients.

**How it showed.** The import of the export had a task without a count.

**Cause.** `parse_rows` copied only the fields of a pending item.

**Fix.** It also copies the counters.

**Test.** `answers/export_drops_counters_of_pending_supply`

**Cost.** None.
