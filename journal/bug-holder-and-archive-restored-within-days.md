# An archive's own entry was lost if its holder and the only archive lost their disks within 14 days

**Found by** an independent model tester of operations, as a lead.

**How it showed.** A tablet with the second copy of the archive's draw was restored, and then synced only through a gateway. Two days later the archive was restored. It named the draw as missing, and held back the later ones.

**Cause.** The restored tablet had forgotten that it was the only holder. Only a direct session tells it again, and the archive replaces an absent holder after 14 days.

**Fix.** If a relay reports a contact with the only holder a day after the archive last met it, the entries get a second holder. Doing so for every entry [cost too much](bug-second-copies-fill-gateway-windows.md).
Two disks that are lost before that still lose the entry, and an entry above 4 KiB gets its second holder only on a local link.

**Test.** `an_entry_of_the_archive_outlives_the_archive_and_its_first_holder`, and the regression case `holder_and_archive_restored_within_days`.

**Cost.** The entries of such a holder cross an uplink once more, at up to 4 KiB per session. Not measured.
