# Open: a first commit or an own create can count as a retry

**Found by** an independent model tester of the fixes of retries.

**How it showed.** Three histories. The first two pass before the commit `0788557`, which is kept since the bugs that it fixes need no wrong clock on the tablet.

1. With a slow clock at two retries on one task, one retry stayed over a confirmed edit.
2. After two restores, a retry from a slow clock on a replaced supply cancelled the draw on the live one.
3. A tablet drew, restarted and replaced the supply. After a restore, its retried draw counted on the new supply.

**Cause.** From the code: (1) `sort_copies` prefers the stamps of writes to those of entries. (2) `follows_unknown_requests` also holds for a first commit after an earlier restore. (3) `collect_own_creators` takes any create under another writer for a retried one.

**Fix.** None, and no code was tried. For the third, test whether the request of that create has several copies.

**Test.** The expected failures `slow_retry_blocks_write_back`, `second_restore_cancels_draw` and `restart_before_recount`.

**Cost.** None.
