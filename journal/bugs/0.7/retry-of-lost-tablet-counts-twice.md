# The retry of a tablet that is then lost counts twice

**Found by** the simulator, in seed 530024 of the [campaigns for 0.6.0](../../decisions/release-0.6.md#simulator).

**How it showed.** A restored tablet repeated a request, and lost its disk before the first commit had returned. Its mates had both commits, and counted both until an archive had them.

**Cause.** Only the author and archives compared copies, unless no archive was known.

**Fix.** A tablet also indexes the requests of the whole entries on its boards, and of all unarchived ones. It removes a row with the last of its entries.

**Left.** A tablet that has one of the commits only trimmed, or inside a snapshot, cannot compare them. It waits for the notice of a device that has both.

**Test.** `a_retry_of_a_lost_tablet_counts_once_although_no_archive_is_reachable`.

**Cost.** One row on a tablet for each such entry with a `request_id`, and a scan of those rows after each eviction. Nothing was measured.
