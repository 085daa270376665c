# An upload named a slot by its hash although only a raw entry had created it

**Found by** CI, in seed 143 of `concurrent_histories_round_trip_with_either_kind_of_references`, once the marker of a departure had made more of its entries raw.

**How it showed.** The receiver could not decode the frame. In a session the archive then discards the rest of the upload and asks for it, which costs a round trip.

**Cause.** An entry with an exemption or a wrong clock's stamps has no model, so its slots get no rank. A later operation on a task that it had created was hashed, as if the receiver had that slot.

**Fix.** The encoder hashes no key that a raw entry of the stream has named. The format is unchanged.

**Test.** That test.

**Cost.** The id of such a slot, once. Not measured.
