# A tablet that relays nothing never asked for a missing past

**Found by** an independent model tester of the [fallback](../../decisions/fallback.md).

**How it showed.** An order followed an unarchived entry that exceeded the only relay's budget. A tablet with `--relay-budget 0` lacked the order after 20 round trips. One with the default budget got it.

**Cause.** A tablet asks for the past of the entries that it holds back. Those arrived only as relay data, since a response on the active boards has only entries that its steps reach.

**Fix.** A tablet or gateway that lacks a part of the unarchived past of entries on such a requester's boards sends them ahead of its steps, with the part that it has. The requester holds them back, and the fallback brings the rest.
The order now arrives in the 7th round trip.

**Rejected.** Naming only the missing dots needs a new message, and a durable list of them at the requester.

**Cost.** Such a tablet downloads entries that it cannot show yet, once, and keeps their past outside its budget. While the sender has such entries, it reads its unarchived ones for each request. Not measured.

**Test.** `progress/unrelaying_tablet_never_asks_for_past`, and `a_tablet_that_relays_nothing_asks_for_a_past_that_the_relay_has_only_in_part`.
