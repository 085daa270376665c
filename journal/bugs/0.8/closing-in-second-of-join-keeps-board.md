# A closing in the second of a join through a gateway can keep the board

**Open, and also in 0.7.0.** It makes CI fail by chance.

**Shown by** the CLI test `a_closed_board_leaves_the_camp_and_an_edit_in_flight_is_kept_and_reported`, in the full run of CI on ed9905f8. Under load it failed 11 of 820 repeats, and 2 of 81 on the binary of 0.7.0, at the same assertion.
A script with the same steps failed 1 of 110 runs. There the join and the closing were in the same second, and further meetings did not make the tablet leave.

**Cause, by reading.** Until a join is confirmed, clocks decide whether a closing preceded it. `date_joins` lets a closing in the present second count as later only if the peer is known to be an archive or a gateway.
`Peer::is_gateway` is set by the gateway's first request, which can follow its snapshots. The tablet then takes the board for one that was closed before its join, and keeps it.

**Proposed fix.** State the role in `Hello`. The test is unchanged. No expected failure exists, since the race has no trigger from outside.
