# The first commit was void after a backup on spare hardware had repeated it

**Found by** a tester. Release 0.6.0 has it too.

**Showed as** a lost edit. A tablet commits a request, and a crew mate edits the task. The tablet's backup starts on a spare and repeats the request. The original then returns without a reboot, and all devices show the retry's value. All clocks are right.

**Cause.** The token is in the memory of one machine. It was continuous on the original, which therefore ignored the `ReplacedLineage` notice.

**Fix.** A continuous token overrides that notice only if its issuer has found the token of that lineage, and so has run on the same host.

**Cost.** [One history with a slow clock](../../decisions/replaced-lineages.md#second-version) is now decided by the clocks.

**Test.** `safety/backup_on_spare_makes_retry_count`.
