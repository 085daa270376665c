# `--since 20990108` was read as Unix seconds

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** The history started in 1970.

**Cause.** The number was tried first.

**Fix.** A date comes first.

**Test.** `times_are_utc_unless_they_have_an_offset`.

**Cost.** Not measured.
