# A tablet looked fresh through an archive that was cut off from the other

**Found by** the review of 0.6.0, in the console.

**How it showed.** Two archives were apart for 12 hours, and the first took an order. A tablet of the second had "everything that an archive had under a minute ago", without the order.

**Cause.** Only the archive's own status knew of the disconnection. The archive time that it gave to tablets was its clock.

**Fix.** An archive time has `disconnected_s`, which shown ages subtract. It travels with relays, reports and bundles. The time itself stays, since it also orders news, dates history, and tells a
crew whether it is partitioned. The status and the sessions share one rule for whether an archive is connected.

**Test.** `answers/disconnected_archive_makes_tablet_look_fresh`, and `the_boards_are_no_younger_than_the_last_meeting_of_the_archives`.

**Cost.** By the format, up to 8 bytes in each archive time while the archives are apart, and none otherwise. A field that was always present raised the bytes of an idle uplink above their test's limit. An archive scans its table of meetings for each archive time, which was not measured.
The last meeting is recorded every 10 minutes, so an age can be too long by that. While an archive is down, every tablet's age grows until it returns or is revoked.
