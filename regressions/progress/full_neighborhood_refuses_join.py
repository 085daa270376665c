"""Expected: a join completes through a relay, whatever replica sets other tablets have been allowed (A4, B2, R10).
Without the fix: a relay that knows one replica set of the largest size has no room for the request of a second.
"""

from support.full_neighborhood import check_join_through_full_relay

check_join_through_full_relay(round_trip_count=3)
