# T4: each stalled reader of a cut held 14 MB

**Found by** an independent model tester of stress.

**How it showed.** With 720,000 writers, readers of `GET /v1/changes?include_cut=true` kept that memory.

**Cause.** The cut was serialized at once, also in `POST /v1/read`.

**Fix.** Both write it in chunks of 64 KiB, as the socket takes them.

**Test.** `a_cut_of_any_size_is_written_in_bounded_chunks`. The measurement with 720,000 writers was not repeated.

**Cost.** Not measured.
