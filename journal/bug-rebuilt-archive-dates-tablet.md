# A rebuilt archive dated a stale tablet as current

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** The archive withheld its own age, but a tablet showed a count of 40 as current 3 seconds after 25 had been archived.

**Cause.** The [earlier fix](bug-rebuilt-archive-dates-older-state.md) changed only the age in the archive's API.

**Fix.** An archive gives no age to a cut that lacks a transaction which it has recovered and does not show.

**Test.** `rebuilt_archive_dates_tablet`.

**Cost.** Not measured.
