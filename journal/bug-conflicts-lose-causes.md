# K70: an archive omitted most conflicts' causes

**Found by** an independent model tester of stress, and its second form by the one who checked a record of requests.

**How it showed.** One of ten superseded moves had a cause once they were indexed.

**Cause.** The page cache held one id's postings. Postings were selected by the entry's stamp, which can exceed the move's. A suffixed id matched no operation, and a damaged segment was ignored.

**Fix.** The cache is keyed by page and id, later entries are candidates too, the suffix is removed, and a damaged segment is dropped and scanned.

**Test.** `indexed_conflicts_lose_causes`, `conflict_cause_missing_after_indexing`, and `tests/http/history_causes.rs`.

**Cost.** Not measured.
