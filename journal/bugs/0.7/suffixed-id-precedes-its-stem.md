# An id with a suffix preceded the same id without one

**Found by** the review of 0.6.0, in its check of the record of requests.

**How it showed.** `1~a61c127a` came before `1`, so `limit` kept the wrong row.

**Cause.** Items that share an id were in the order of their births.

**Fix.** They are ordered by the shown id. That order changes when the first one is deleted, so a cursor inside such a group also names each item that was first. Naming only the present one listed an item twice in a group of three. A strict order of the shown ids was rejected: `1~a61c127a` would follow `10`, and pages would skip it once it lost its suffix.

**Test.** `answers/suffixed_id_precedes_its_stem` and `answers/pages_list_shared_id_once`

**Cost.** One comparison of ids for each match. Not measured.
