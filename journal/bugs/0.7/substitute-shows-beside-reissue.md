# A substitute beat the reissued value that it stood for

**Found by** the review of 0.6.0, by reading. Reproduced on real nodes.

**Showed as** a tablet with one field of a reissued transaction, and an archive's substitute for another, until the archive's correction. It takes an entry of 0.6.0 or earlier, and an archive with a gap in its log.

**Cause.** A substitute has the stamp of the lost value, so the greater of the two values won. A substitute that replaced another had a greater stamp, and always won.

**Fix.** Versions have a dot since 0.7.0, and those of earlier releases leave it empty. A substitute now has a reserved writer there, and a sequence number that grows with each replacement. It ranks below any other value with its stamp and address.

*Wrong guess:* the first case passed without a fix, since its lost value happened to sort above the substitute.

**Left.** The address still ranks first, which needed [a further fix](moved-substitute-beats-reissue.md). Substitutes that 0.6.0 has written keep their rank.

**Test.** `safety/substitute_shows_beside_reissue`.

**Cost.** One dot for each substitute. Not measured.
