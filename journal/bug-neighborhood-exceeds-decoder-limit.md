# K64: five of the largest replica sets broke every meeting of a gateway

**Found by:** an independent model tester of stress and limits.

**Symptom:** Every peer refused a set of 1,250,000 boards, also after a restart of the gateway.

**Cause:** The neighborhood was an unbounded union, and only the decoder had a limit.

**Fix:** All its sets and requests together have at most 750,000 boards. One addition may take half of the free room, so usual
tablets still fit. A stored neighborhood above the limit is cleared, and learned again.

**Test:** `progress/joined_boards_block_gateway`.

**Cost:** Not measured.
