# K53: An id that was reused for many large items made its board impossible to join, or made the sender panic

**Found by** an independent model tester of stress.

**How it showed.** After 100 items of 250 kB with one id, each deleted before the next, every meeting of a joiner failed. With 105,000 field names under one id, the sender panicked.

**Cause.** All slots of an id share a frame, but the sender measured each slot alone. So many small ones went to the compact encoder, which limits its models only between ids. The receiver refused more than 17 MiB.

**Fix.** The slots of an id are measured together, and get a bulk frame of their own. A receiver accepts 1 GiB in chunks, and its memory still follows the bytes that arrive. That also lets a tablet join a board with an item above 16 MiB.
Bounds within an id would remove the limit, but a sender of 0.4.0 would misread such a resume position and skip slots.

**Tests.** The cases `reused_id_blocks_join` and `reused_id_panics_sender`, and the audit's case `merged-item-above-frame-limit`.

**Cost.** An enrolled peer can make a receiver buffer 1 GiB. Not measured otherwise.
