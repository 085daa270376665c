# An archive with a relay budget of 0 took no carried entries

**Found by** a [harder variant](../../decisions/upgrade-audits.md#an-open-join-after-four-round-trips) of the audit's campaign `gateways`, before the release.

**How it showed.** A gateway of 600 kB was full of 487 unarchived entries, and ten complete meetings with the archive uploaded none. It had no room for a board, so its crew stayed stale.

**Cause.** Since 782e0939 the relay budget limits a request for the entries that a peer carries without showing them. That applied to an archive too. With 0 it never asked, and with 4,000 it asked for 4 kB at a time.
The audit draws such budgets, but a gateway with room for a board shows that board's entries, and those take another stream.

**Fix.** An archive's request has no limit. Its other rules ignored the budget already.

**Cost.** Five bytes in that request.

**Test.** `archive_without_budget_takes_no_relayed_edit`
