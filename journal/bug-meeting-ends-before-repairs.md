# K34: A complete meeting with an idle archive left 89 of 170 boards different

**Found by** the release check.

**How it showed.** After a catch-up with many conflicts, the archive had 126 repair entries that the tablet lacked, and the tablet 18 that the archive lacked.

**Cause.** The archive defers most repairs of a long response, and nothing asked for them. The tablet then repaired the conflicts itself. Entries too many or too large to push were announced 5 s later, when both sides had sent `Synced`.

**Fix.** A response that defers repairs on the requester's boards ends with `has_more`, and the next one has them all. A tablet sends `Synced` after the archive. If it has written or uploaded anything since
its last request on its boards, it first asks again (`fetch/final_check.rs`), up to six times, so that steady commits cannot keep a meeting open.

**Tests.** The case `meeting_ends_before_repairs`; `meetings/scoped.rs`; the audit's case `repairs-in-one-meeting`, and the same rule after each final meeting of a tablet with an archive in its campaigns.
That rule showed that the first fix counted only repairs, and missed the entries that cancel a repeated request. It also found a tablet that stayed stale, probably since its own upload had only then
refilled the archive. So the check asks for snapshots and their gaps again too (`meetings/rebases.rs`).

**Cost.** One round trip for each such request. In the case, the tablet was current after 1.95 MB instead of 1.79 MB; it used to fetch the difference in its next meeting.
