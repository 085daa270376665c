# An archive's own entry was lost if its holder and the only archive lost their disks within 14 days

**Found by** an independent model tester of operations, as a lead.

**How it showed.** A tablet with the second copy of the archive's draw was restored, and then synced only through a gateway. Two days later the archive was restored. It named the draw as missing, and held back the later ones.

**Cause.** The restored tablet had forgotten that it was the only holder. Only a direct session tells it again, and the archive replaces an absent holder after 14 days.

**Fix.** Each entry gets two holders. The second is the next relaying peer on a local link, or the next gateway. A tablet on an uplink is asked only once the first holder has not been met for a day,
since asking at once took one session from under 5 kB to 17 kB. Two disks that are lost before the archive has met a second holder still lose the entry.

**Test.** `an_entry_of_the_archive_outlives_the_archive_and_its_first_holder`, and the regression case `holder_and_archive_restored_within_days`.

**Cost.** The fleet's tablets keep two copies of an archive's entries instead of one, and a session on an uplink can carry up to 4 KiB of them. Not measured.
