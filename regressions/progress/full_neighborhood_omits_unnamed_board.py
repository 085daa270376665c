"""Expected: a join completes in one round trip of a relay, whatever replica sets other tablets have (B2, R10).
0.5.0: of a request that exceeds the room in its neighborhood, the relay omits the boards whose names it lacks.
"""

from support.full_neighborhood import check_join_through_full_relay

check_join_through_full_relay(round_trip_count=1)
