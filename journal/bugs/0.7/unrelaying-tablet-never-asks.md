# A tablet that relays nothing never asks for a missing past

**Open.** Found by an independent model tester of the [fallback](../../decisions/fallback.md).

**How it showed.** An order followed an unarchived entry that exceeded the only relay's budget. A tablet with `--relay-budget 0` lacked the order after 20 round trips. One with the default budget got it.

**Cause.** A tablet asks for the past of the entries that it holds back. Those arrived only as relay data, since a response on the active boards has only entries that its steps reach.

**The attempt** is 5fadaa77. A tablet or gateway that lacks a part of the unarchived past of entries on such a requester's boards sends them ahead of its steps, with the part that it has. The requester holds them back, and the fallback brings the rest.
The order arrived in the 7th round trip.

**Rejected.** Naming only the missing dots needs a new message, and a durable list of them at the requester.

**It was undone.** A tester showed that those entries have no bound, and precede edits that the tablet could show. An evacuation order then arrived in the 20th meeting of 20 kB, instead of the first.
That needs only `"relay":false`, so it is worse. A next attempt could send them after the last step.

**Tests.** `progress/unrelaying_tablet_never_asks_for_past`, an expected failure. `progress/blocked_past_precedes_complete_edit` fails with the attempt.
