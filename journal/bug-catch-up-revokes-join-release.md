# A join that a crew mate had served could still wait for a slow catch-up

**Found by** a model developer, in one failure of `slow_catch_up_blocks_crew_join` on a loaded machine.

**How it showed.** The join was open after 60 s. The case passed in 24 further runs.

**Cause.** By the code, `JoinServed` released the join only until the catch-up's next delivery, which can precede the activation. That order stalls a unit test. The failed run was not traced.

**Fix.** The release also lasts until `advance` has no more work.

**Test.** `a_served_join_is_activated_although_a_catch_up_delivers_more_first`.

**Cost.** None.
