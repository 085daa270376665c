# Which open stalls are limits

> Three open stalls cannot be fixed without breaking another promise, and are now stated limits. The argument for a fourth does not cover its test.

Each argument was checked again, also against [bundles in files](../../docs/internals/bundles.md) and the [fallback](fallback.md), in which a blocked device publishes a
request and relays carry one source's bundle. All three compare two histories that a device cannot distinguish. None follows from the five promises alone, so each names the
further promise that it needs.

## A board that the relay has not heard of

**Needs:** an uplink does not carry the whole fleet's archived history (R13, B12).

A relay ends its last meeting with an archive before it hears of the tablet. Its download is the same whichever tablet it meets next. If that omits the archived edit of any board, the next tablet can be one
that stores that board, and the chain delivers nothing. So only a download of all boards delivers in every history. The archive's knowledge of all replica sets does not help, since it does not know whom the relay will meet.

A request arises only after that download, so the fallback takes the same further round trip. A file has the board only if its exporter names it, or all boards.

**Not proved:** that the old test could not pass. Its whole history was a few entries, which a fixed allowance of prefetch would have carried. That would move the limit, and remove it for no large fleet.

**Test.** `unknown_board_takes_one_round_trip` replaces `uplink_omits_unknown_board`.

## A join that another path overtakes

**Needs:** one complete meeting makes a tablet current (R3), and `"relay":false` downloads only the device's own boards (R14).

Transaction T writes on the crew's board and on the joined one, after the courier has left the archive. The leader downloads only the first slice (R14), and gives it to the joiner, which shows it (R3).
When the courier arrives, none of the three has T's second slice. Activating the board shows half of T, and lowering the cut takes back what was shown. The same holds for each later day's transaction.

The joiner could withhold T until the courier arrives. It cannot distinguish the history in which no courier arrives, where that breaks R3. A timeout [was built, and hid crew edits](../bugs/joins.md#open-join-hides-crew-edits).

Any bundle that the courier carries predates T too.

**Test.** `overtaken_join_ends_with_current_courier` replaces `join_overtaken_by_catch_ups`.

## An unarchived past on another board

**Needs:** the loss of one disk blocks no other device's edit (G11).

An order follows a large unarchived entry on a board that the tablet does not store. Suppose that the tablet shows the order without holding that entry. It can then save a reply, which follows both. If the author is destroyed
with the only copy, a holder of both boards must show the reply (B2) and must not (B4). The tablet cannot distinguish that history from the one in which the author survives.

So the large entry must reach the tablet or an archive first. A bundle has the unarchived past whole for the same reason.

**Not proved:** that the entry cannot pass a relay with less room than its size. The fallback now carries it in pieces, over several round trips (`large_past_passes_small_relay`).
The earlier remark that the tablet cannot know the entry's boards is not needed, and a relay could tell it.

**Test.** `edit_arrives_with_unarchived_past` shows what holds. An independent check rejected the argument as an impossibility, since it does not exclude pieces. So
`edit_waits_for_unstored_board` stays an expected failure.

## Still open

**`crew_mate_lacks_unchanged_board`.** [Its argument](../bugs/sessions.md#crew-mate-lacks-unchanged-board) shows that the mate needs something of every board, which R13 and R14 exclude on an uplink and without relaying. In the test, the mate
joins on a local link and relays. An attempt with the heads of all boards ended that stall, and was undone for a defect with write-offs, which is no proof. The fallback does not help, since the mate lacks an active board of the tablet.

**`single_meeting_delegates_across_archives`.** No code was tried. A follower could request the carried snapshots itself whenever its leader has another archive, but each such follower would then download them again between current archives.
A claim could say that the leader's relay round is idle. The follower's meeting would also have to wait for that, or the result would depend on timing.

**`repairs_wait_for_lost_share`.** No code was tried. It needs [independent shares](write-offs.md).
