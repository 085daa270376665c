# An import on a device that had not received an item overwrote its edits

**Found by** the model fixer of the clients, while fixing the case of a refilling archive.

**How it showed.** Two devices imported one sheet. The later import reverted edits, moved a task back, revived a deleted one and reset a count.

**Cause.** Concurrent creates of one id on one board are one item, and the later stamp won. No check can help, since the device does not know of the other create.

**Fix.** An import's creates write a stamp in the first 513 seconds of 1970, which falls with the wall time, so every ordinary write and every earlier import wins. They carry it as the operation's own stamp, as writes from a slow clock do. So no format changes, 0.4.0 merges their fields and locations alike, and history shows the true time. An archive that misses transactions now warns, and no longer refuses.

**Test.** `import_before_sync_overwrites_edits`, `import_merges_alike_on_0_4`, `tests/meetings/imports.rs` and a mutant. `import_adds_field_to_unseen_item` is an expected failure.

**Cost.** In one run, a join of 3,000 imported tasks received 22,575 bytes, against 22,392 on af3749c. After 1,000 edits and moves it was 9,989 against 9,068. The builds also differ in other fixes. A field that the existing item has never had is added. A row on the board to which an unseen task has moved is a second task, listed as `duplicate_id`.

**The added field has no fix.** Device A creates the task with `status`. Device B imports a row with `status` and `crew`, at a clock reading an hour after A's. Then they meet.

1. A's create came first. The item existed, so the import must not change it: it has no `crew`.
2. The import came first, and B's clock is ahead. It created the item and saved `crew`. The fields of concurrent creates merge, and no promise depends on clocks: the item has `crew`.

In both histories each device gets the same requests at the same clock readings, and no message passes between the two writes. So any implementation ends both in one state, which is wrong for one of them. Keeping the field loses nothing, whereas dropping it loses a saved value.
