# Generated ids repeat after a restart

**Found by** an independent tester, on real nodes.

**How it showed.** A client fetched 30 batches of 10,000 ids. Five seconds later, a restarted node generated ids of those batches again.

**Cause.** The serial number carried into the seconds, so a run used seconds that its clock had not reached, and stored nothing about that.

**Fix.** An id never has a time that the clock has not shown. Once a second's serial numbers are used up, ten more digits follow. A stored bound would not survive a restore, and waiting
for the next second would block for as long as the clock has stepped back.

**Test.** `answers/generated_ids_repeat_after_restart`, and `ids_use_no_second_that_the_clock_has_not_shown`.

**Cost.** Most ids of a large batch are ten digits longer. Their bytes in a meeting were not measured.
