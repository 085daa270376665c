# A relay that knew 250,000 boards of other tablets could refuse a join request

**Found by** the model that fixed K64, as the rest of that bug.

**How it showed.** Two tablets each requested 250,000 boards through one relay. The second join was open after three round trips.

**Cause.** A neighborhood has at most 750,000 boards, and one addition may take half of the free room. Usual requests therefore still fit.

**Fix.** Of a set that does not fit, a relay takes the boards whose names it has. The rest are ids that no board has, or that the relay has not heard of yet.
A request with the same version and more boards replaces that part. The limit stays, since release 0.4.0 refuses a set above 1,048,576 boards.

**Test.** `full_neighborhood_refuses_join`, and `a_relay_with_a_full_neighborhood_carries_a_request_for_the_boards_that_it_knows`.

**Left.** Such a join takes one more round trip if the relay must first learn the name. No fix was tried: a relay without the name cannot tell that board from the ids that no board has, and has no room for all.
`full_neighborhood_omits_unnamed_board` is an expected failure.
