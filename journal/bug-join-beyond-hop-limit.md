# A join through more than 16 relays never ended

**Found by** a model reviewer of the promises.

**How it showed.** The 17th relay refused the request.

**Cause.** Relays that have dropped a request learn it again from each other, so only the hop limit ended the request of a destroyed device.

**Fix.** While a join's request is less than 14 days old by a relay's clock, its hop count stops at 9. An older one counts hops again, and so still ends. Requests for verified snapshots start at 10, and keep their limit of six relays.
A relay of release 0.4.0, or one whose clock differs from the joiner's by 14 days, counts every hop.

**Test.** `join_beyond_hop_limit`, and `a_join_request_passes_any_number_of_relays_only_while_it_is_recent`.

**Cost.** The request of a destroyed device can circulate for up to 14 days longer. Not measured.
