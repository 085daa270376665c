# A false date passes to moved tasks that no wrong clock wrote

**Found by** two independent reviews of 0.6.0: one read the code, and one checked a record of requests.

**How it showed.** An edit of a moved task from a right clock beat an edit from an hour later, on all devices. A fast clock had written a namesake, or any
task before two fast tablets met, before the author lost its database, or among more than 4,096.

**Cause.** The bounds had one row for each id. A tablet folded the rows that its own and its peer's clock had passed into the floor. The board mirror lacked the bounds.
A floor that was ahead, or missing bounds, dated every moved task.

**Fix.** Rows name the birth and the register, tablets pass them on unchanged, the board mirror has them, and a floor does not apply within a cut that an archive has
repaired ([decision](../../decisions/stamps-per-register.md)).

**Test.** `safety/fast_clock_on_namesake`, `safety/two_fast_tablets_date_all_moved_tasks`, `safety/recovery_spreads_fast_date_to_moved_tasks`, two tests in
`tests/meetings/clocks.rs`, and the model test `a_false_date_passes_only_to_the_register_that_has_it`. With stamps per field but the bounds of 0.6.0, that one failed in seeds 2 and 13, among others.

**Cost.** A row takes 8 bytes for its task, a stamp for each distinct bound and 2 bytes for each register, in place of 5 bytes and one stamp. The decision has the bytes of a catch-up.
