# A history listed a create's shown fields as lost

**Found by** the review of 0.6.0, in its test of clients.

**How it showed.** If a create's board lost to a concurrent move, `lost` had all its fields.

**Cause.** The write of the location kept the whole operation.

**Fix.** It has no fields and counters, each of which has its own register.

**Test.** `answers/history_lists_shown_create_fields_as_lost`

**Cost.** None.
