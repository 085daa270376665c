# A rebuilt archive forgot the fleet

**Found by** the independent review of 0.6.0. The comparison with an undamaged twin then found the lost names.

**Showed as** an empty list of holders with `is_complete` true, no `archive_disconnected_since_s`, and devices without names.

**Cause.** Meetings, reports and names were only in the database.

**Fix.** An archive mirrors its meetings and reports, and every device the names of its peers. A report's boards are not mirrored: until the device's next report they are unknown, and it is an `unconfirmed` holder of every transaction.

**Test.** `answers/rebuilt_archive_forgets_fleet`, `answers/damaged_archive_answers_like_twin`.

**Cost.** A flush of an archive that records a meeting or a report also syncs the mirror. Not measured.
