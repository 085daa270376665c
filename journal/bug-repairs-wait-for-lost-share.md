# Open: after an archive's loss, a share of its repairs stays held back until a write-off

**Found by** the audit, whose case `repair-share-lost-with-archive` checks that no user's transaction is blocked.

**How it shows.** One share is in flight when the archive loses its disk, and the next has reached another tablet. The refilled archive lists the first as missing, and holds the second back. It repairs the conflicts again, so every board is right.

**Cause.** Shares are consecutive entries of one writer, and are [handed out in parallel](repair-custody.md).

**Why it stays.** No code was tried. The archive cannot write the gap off by itself: it does not know that those entries are repairs, or that no absent tablet has them. Handing out one share at a time would end it,
but every catch-up would then carry all unarchived repairs whole, which the shares were made to prevent.

**Test.** `repairs_wait_for_lost_share`, an expected failure.
