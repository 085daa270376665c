# Open: a relay that knows 250,000 boards of other tablets can refuse a join request

**Found by** the model that fixed K64, as the rest of that bug.

**How it showed.** Two tablets each requested 250,000 boards through one relay. The second join was open after three round trips.

**Cause.** A neighborhood has at most 750,000 boards, and one addition may take half of the free room. Usual requests therefore still fit.

**Why it stays.** No change was built. A peer of release 0.4.0 refuses a set above 1,048,576 boards, which broke every meeting of such a relay. A higher share would only move the limit to the third tablet, and let it keep out the usual ones.

The join ends at an archive or a holder, or when the other request closes or expires.

**Test.** `full_neighborhood_refuses_join`, an expected failure.
