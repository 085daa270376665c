# A commit that reused deallocated pages blocked a full disk

**Found by** the review of 0.6.0.

**How it showed.** A full tablet with 1 MB free took 400 kB, its checkpoint failed, and it then refused 10 kB.

**Cause.** Only a longer database made a commit set space aside, but a reused page that is a hole needs a block too. The room for history also counted the holes twice.

**Fix.** A commit on a full disk also sets aside the decrease of the free pages, up to the file's holes. The room for history subtracts them.
A commit that frees pages and reuses as many holes still sets none aside.

**Test.** `progress/deallocated_pages_block_checkpoint`.

**Cost.** One more pragma in each commit. Not measured.
