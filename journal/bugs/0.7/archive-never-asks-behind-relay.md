# A restored archive never asked a tablet behind a relay for an attachment

**Found by** an independent tester of the clients' features, on real nodes.

**How it showed.** The requester waited for good, although the author had a copy and met a gateway.

**Cause.** No relay carried an archive's request, on the assumption that every tablet meets the archive.

**Fix.** Three relays in a row carry it, away from archives.

**Test.** `progress/restored_archive_never_asks_behind_gateway`.

**Cost.** More requests and copies among tablets, see [the decision](../../decisions/attachments.md). Not measured.
