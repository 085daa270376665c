# No file returned the entries that a restored device had lost

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** A restored tablet showed its own draw, but `resolve` answered `cancelled`, so the client drew again. With a slow clock a retry counted
with its earlier time. A restored archive held back every later edit of its camp.

**Cause.** A file had only the unarchived entries, and did not say what its writer lacked.

**Fix.** The header has the entries that its source keeps for good, those that it lacks, and the refill requests that it carries. The importer records
those as refill requests, and each export answers the open ones. [The options](../../decisions/bundles.md) are in the decision.

**Test.** `safety/resolve_cancels_request_shown_by_file`, `safety/slow_retry_counts_after_file_sync`, `progress/files_never_refill_restored_archive`,
and in `meetings/bundles.rs` the same through a relay and between archives.

**Cost.** After an old file, exports repeat its writer's later entries until its next file or for 14 days. Not measured.
