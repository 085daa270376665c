# A new relay lacks the demand of a tablet that has met it

**Shown by** the audit's `round-trip-over-gateway`, in each run on unreleased code: after the relay's disk was emptied, a delivery took two round trips instead of one.

**Cause.** The relay lacks the baseline, so it rejects the dialer's base and ignores what follows. `BaseRejected` resets the dialer's components by a list, which lacked the new `DemandGossip`. So the demand counted as sent.

**Fix.** It is in the list. The family's cause is that list: an exchange should belong to a group that a rejection replaces whole.
