# A trimmed or repaired mirror forgot request outcomes

**Found by** the independent review of 0.6.0, in a campaign of disk faults.

**Showed as** `cancelled` for a committed draw, after a tablet with a trimmed mirror had lost its database. The client's new request drew again, on every device.

**Cause.** `encode_missing_records` omitted the rows of archived transactions, since those "return with the hash of their request id". They do not if they return trimmed, as a snapshot, or not at all because the board mirror shows them.

**Fix.** The mirror keeps every row of the request table.

**Test.** `safety/trimmed_mirror_forgets_request`, `safety/damaged_tablet_answers_like_twin`.

**Cost.** By its encoding, about 25 bytes and the id's length for each request of the device, for good. Not measured.
