# A restore compensated a request that 0.4.0 had doubled long before

**Found by** an independent model tester of the fixes of the clients.

**How it showed.** A draw counted twice under 0.4.0, and a user added the difference back. The upgrade changed nothing, but a later restore of the tablet raised the count by the draw.

**Cause.** Only returned entries were searched for repeated requests.

**Fix.** The upgrade searches all own entries, so such a request counts once from then on, and no later event changes the count. A correction by hand is an ordinary addition, which no device can recognize, so it then counts as well. The changelog names that as an upgrade step, and the compensation is in the item's history. The tester's case expected that the correction replaces the compensation, which would leave every uncorrected draw doubled.

**Test.** `restore_compensates_old_draw`.

**Cost.** One scan of the own entries at the upgrade.
