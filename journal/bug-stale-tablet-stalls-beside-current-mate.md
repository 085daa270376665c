# Open: a stale tablet beside a current crew mate stays stale in interrupted meetings

**Found by** a model developer, with the random scenarios of an independent model tester of the fixes of joins.

**How it showed.** In 1 of 200 scenarios, a tablet behind a gateway and a courier was still stale after 40 round trips. Its meetings were cut after 25 kB, and those on the uplink after 14 kB. Its mate was current on two of its three boards.

**Cause.** Not traced.

**Fix.** Open, and no code was tried. With complete meetings the tablet becomes current.

**Test.** `stale_tablet_stalls_beside_current_mate`, an expected failure.
