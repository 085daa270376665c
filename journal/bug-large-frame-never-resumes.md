# K48: a large item or transaction started again in every short window

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** A catch-up with one item of 100 kB showed nothing after 40 windows of 60 kB. A transaction of 1 MB never arrived from
two peers in turn.

**Cause:** Chunks resume by the hash of their frame. A state transfer coded a large slot with models that later entries change,
and a large entry was compressed in one part per thread.

**Fix:** an interrupted transfer in which the changes of one item exceed 24 KiB continues in bulk frames, which depend only on their
slots. A frame of one entry is compressed in one part. Chunks have 2 KiB instead of 8, so they pass any window that steps pass.

**Test:** `progress/transfer_large_item_never_resumes`, `progress/transfer_with_large_value_never_ends`,
`progress/large_frame_differs_between_peers`, and `tests/meetings/short_windows.rs`.

**Cost:** The rest of such a transfer compresses less. Not measured.
