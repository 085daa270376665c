# A lost copy confirms a later addition of an attachment

**Open.** Found by an independent tester, on real nodes.

**How it shows.** A file is added under a fast clock, and a restore of the archive loses it. When it is added again, it counts as archived, nobody offers it, and it is evicted.

**Cause.** An author without a copy takes `added_s` from its clock, and the greater `(added_s, is_archived)` wins. So the outdated pair of a crew mate marks the new addition as archived.

**Not fixed.** No code was tried. An own addition could get a random id, which only an archive's confirmation of that id clears.

**Test.** `safety/fast_clock_confirms_later_attachment`, an expected failure.
