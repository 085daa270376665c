# Open: an edit waits for its unarchived causal past on boards that the tablet does not store

**Found by** a model reviewer of the promises.

**How it showed.** A dispatcher wrote 50 kB on one board, and then an order on another. A relay with a budget of 20 kB brought only the order, which a tablet with only that board held back. With the default budget the relay brings both.

**Cause.** A tablet shows an unarchived entry only if it holds that entry's unarchived causal past whole.

**Why it stays.** No change was built. The tablet's next edit follows the order, and so the large entry. If the dispatcher were then destroyed, no device with both boards could show that edit without breaking causal order, so one lost disk would block a saved edit for good. The tablet also cannot tell from the order alone that the missing entry has no slice on its board. The wait ends when it meets any device that shows the order on its boards.

No fix keeps G11. The tablet cannot tell the history in which the dispatcher survives from the one in which it is destroyed with the only copy of the large entry. If it shows the order in the first, it does in the second.
There B6 lets it save an edit, which a device with both boards must show (B2) and must not show (B4).

**Test.** `edit_waits_for_unstored_board`, an expected failure.
