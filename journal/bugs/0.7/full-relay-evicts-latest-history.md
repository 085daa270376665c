# A full relay evicted the history that had just arrived

**Found by** the audit's campaign `gateways` from 0.4.0, [once in 25 runs](../../decisions/upgrade-audits.md#an-open-join-after-four-round-trips). Release 0.6.0 has it too.

**How it showed.** An upload of 44 kB made a relay of 600 kB evict all its history, a second before it met a tablet that needed the last 110 kB or so. That tablet became stale.

**Cause.** Eviction tried the known cuts that leave a half, a quarter and so on of the list of known cuts. That list has duplicates, and is in the order of arrival: a relay learns the end of a catch-up from the response
on its own boards, and the steps to it afterwards. Here it ended with the cuts of 1,311, 1,311, 1,311, 1,534, 1,450, 1,471 and 1,534 entries, whose middle is the latest.

**Fix.** The cuts are ordered by the entries that they leave. Each is the latest that leaves half of what the one before left, or else the next.

*Failed attempt:* the latest cuts that leave a half, a quarter and so on of all entries. With 32 entries and cuts that leave 6 and 4, that skips the first, and the case still failed.

**Cost.** An eviction can try up to two cuts for each halving of the entries, instead of one for each halving of the known cuts. It stops at the first that frees enough. That was not measured.

**Limit.** A catch-up without intermediate cuts is still evicted whole.

**Test.** `full_relay_evicts_latest_history`
