# A tablet with thousands of reissued transactions served no join

**Found by** an independent model tester of the operator's tools.

**How it showed.** After 9,000 transactions of one tablet were written off and reissued, a join of its 400 boards timed out after 100 s of silence. 0.4.0 fails too.

**Cause.** Each reissue has a writer of its own, and becomes a head of every active board. `encode_heads` and `decode_heads` walked the device's writers for each head.

**Fix.** Both read a device's writers once for each board. That join took 1.6 s on a loaded machine. The encoding is unchanged.

**Left.** The heads remain: the join takes 11 MB, and the author's data directory 100 MB. No code was tried. A reissue follows only the placeholder of its predecessor, so none stands in for another.
A board's heads can also follow its earlier entries through a written-off one on any other board.

**Test.** `large_reissue_blocks_joins`. `large_reissue_inflates_snapshots` is an expected failure.

**Cost.** None.
