# Open: an archive's own entry is lost if its holder and the only archive lose their disks within 14 days

**Found by** an independent model tester of operations, as a lead.

**How it showed.** A tablet with the second copy of the archive's draw was restored, and then synced only through a gateway. Two days later the archive was restored. It named the draw as missing, and held back the later ones.

**Cause.** The restored tablet has forgotten that it was the holder. Only a direct session tells it again, and the archive replaces an absent holder after 14 days.

**Why it stays.** Both copies are destroyed, and some interval between the two losses is too short for any design. No change was built to shorten it. A restored tablet that has written nothing cannot notice its restore, and its relayed report looks like any other. Replacing every holder that reports through a gateway would reassign copies daily in plain use, and the archive would forget valid holders while those offers wait. A second archive keeps all such entries.

**Test.** `holder_and_archive_restored_within_days`, an expected failure.
