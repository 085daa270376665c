# An archive repaired again after a restart

**Not reproduced.** Found on 0.6.0 by `edits_and_moves_that_follow_random_retries_count_and_the_retries_do_not`, in 2 of 9,000 seeds.

**Showed as** one more repair after the archive's restart, so its log depended on the run.

**The attempt.** Seed 3777, which failed, and all seeds from 300 to 6,499 now pass. That does not prove a fix: a seed's history changes with the bytes of its meetings, and at the former rate 6,200 seeds pass with a probability of 25%.
The failure was not traced on 0.6.0, and no code was changed for it.
