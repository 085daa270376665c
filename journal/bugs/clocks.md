# Wrong clocks

A stamp or a timeout trusted one device's wall clock.

## corrected-clock-loses-relayed-join

**A relayed join was ignored after a fast clock was corrected.**

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** The join took a second round trip.

**Cause.** Since [a request no longer advances the clock](clocks.md#join-request-advances-clock), its version fell once the previous request had expired on its own device.

**Fix.** The latest version is durable.

**Test.** `corrected_clock_loses_relayed_join`.

**Cost.** Not measured.

## edit-burst-beats-later-edit

**After a write from a fast clock, a burst of edits beats a later concurrent edit.**

**Found by** an independent model tester of clocks.

**How it showed.** A field had a future stamp, and a device had observed a still later one. Its six edits of that field within one second beat another device's edit of the next second.

**Cause.** Writes that follow a future stamp have eight stamps per second. Since [another fix](retries.md#write-back-ties-with-later-edit), each skips the stamp of a possible write-back. So a burst gains one second for every four edits; in 0.4.0 that takes eight.

**Attempt.** An edit did not skip that stamp if the overwritten one was of its own second. The six edits then lost, as they should. But an edit in the second of a retry tied with the write-back again, and was lost: a stamp does not show whether a retry wrote it.
That is worse than the misorder of concurrent edits, so the attempt was undone, and the other fix stays.

**Fix.** A run remembers its own recent writes [until it marks a retry](retries.md#own-edit-ties-with-write-back). An edit or a rename does not skip a stamp after one of those.

**Left.** As in 0.4.0, a burst gains a second for every eight edits. It takes four if devices edit in turn. Each edit needs a greater stamp than the one before, and a device of 0.4.0 gives an edit of the next second a stamp that is greater by eight.
So no fix exists while such devices sync.

**Test.** `edit_burst_beats_later_edit_after_fast_clock`, and `a_burst_of_edits_after_a_fast_clock_takes_one_stamp_for_each`. `long_edit_burst_beats_later_edit` is an expected failure.

`request_burst_beats_later_edit` and `a_burst_of_requests_or_renames_after_a_fast_clock_takes_one_stamp_for_each` cover request ids and renames.

**In 0.6.0,** see [lists of times](../decisions/clocks.md).

## fast-clock-misorders-last-change

**After a third device's fast clock, `last_change` names an older edit.**

**Found by** an independent model tester of the clients.

**How it showed.** Two tablets with right clocks edited different fields of a task concurrently, 6 hours apart. The first had received an unrelated write from a clock that was a day fast. On an archive, `last_change` named the earlier edit, and history listed it last. The item was right. 0.4.0 does the same.

**Cause.** `history/last_change.rs` and `HistoryCursor` order by the entry's stamp, which stays in the future on each device that has received the fast write. The operation's own stamp and `changed_at_s` have the right order.

**Fix.** None, and no code was tried. Left to try: choose `last_change` by the operations' stamps. History must also keep causal order across pages.

**Test.** `fast_clock_misorders_last_change`, an expected failure.

**Cost.** None.

**In 0.6.0,** see [lists of times](../decisions/clocks.md).

## fast-clock-on-other-item

**K32: a fast clock on one item misordered the edits of another.**

**Found by** a model that checked the release against its manual.

**How it showed.** A tablet had received a create from a clock that was a day ahead. Its edit of another task, which had moved, beat an edit that was an hour later.

**Cause.** A write must beat each write that it follows, also one on a board that its author does not store. Without knowing of those, a write to a moved task took its entry's stamp, which follows every visible one.

**Fix.** While a stamp is ahead of its clock, a commit walks back from its dependencies to the entries that are not, and keeps the greatest stamp for each item id. A write to a moved task follows only that stamp.

A first version read the entries that had become visible since the clock was last not ahead. The audit's campaign `two-archives` showed a write that lost to its causal past: the clock does not observe an omitted entry, on which a later one can depend.

That walk fails on a trimmed or omitted entry, as after a metered catch-up. An archive repairs in the same step, so in a cut that it has shown, each task's board has all the task's stamps.
While a stamp is ahead, a catch-up or a join therefore ends with such a cut (`RepairedCut`), which tablets and gateways store and pass on. A second walk stops there. The cuts of a tablet's ages do not serve
for that, since one can end just before the archive's repair, with an equal entry count.

**Left.** A write takes its entry's stamp if both walks fail: the device lacks a whole entry beyond that cut, as after an interrupted catch-up or one from a 0.4.0 device, or there are more than 4,096. The second
walk also gives no bound for a task of 0.3.0, or one that another device has moved beyond the cut. An entry that the device lacks may have written such a task, and causal order ranks above the order of clocks.

No rule of the receiver can do better. It gets the same bytes whether or not the trimmed transaction has also set that field on the task's earlier board, if the repair is in the part of the catch-up that has not arrived.
Its edit must exceed the future stamp in one history, and not in the other. That settles a sender of 0.4.0, whose responses do not say whether they include all repairs.
A later sender could list the ids with future stamps before its first step. That needs a new message, and no code was tried.

**Test.** `fast_clock_on_unrelated_item`, `fast_clock_in_trimmed_catch_up`, and three tests in `tests/meetings/clocks.rs`.
Expected failures: `fast_clock_in_interrupted_catch_up` and `fast_clock_in_catch_up_from_0_4`.

**Cost.** While a stamp is ahead, commits read each new entry twice, and at most 4,096 at a time, and a response has one more cut. Not measured.

**In 0.6.0,** see [lists of times](../decisions/clocks.md).

## future-board-age

**A stored board age that was ahead of the clock made stale boards look current.**

**Found by** independent model testers of the clients and of the core.

**How it showed.** After a clock reset, a board of 5 hours was current "just now". After two fast clocks were corrected, `current_as_of_s` stayed 30 days ahead through later meetings.

**Cause.** Only an arriving age was compared with the clock. A stored one was shown as it was, and outranked every right one.

**Fix.** A node gives `null` for an age that is more than 5 minutes ahead of its clock: in the status, the boards, a sync report and the devices. The next delivery removes such ages, so that the meeting brings a new one.

**Test.** `clock_reset_makes_board_look_current`, `corrected_clocks_keep_future_board_age`.

**Cost.** Not measured.

## join-request-advances-clock

**A join under a fast clock misordered later edits.**

**Found by** an independent model tester of the core.

**How it showed.** A tablet joined a board while its clock was a year ahead, and never wrote. An edit by a tablet that had joined at it beat one that was five hours later.

**Cause.** A join request took its version from the logical clock and advanced it. Snapshots passed that date on.

**Fix.** The version follows the previous request and the logical clock, and leaves the clock as it is.

**Test.** `fast_clock_at_join_misorders_edits`.

**Cost.** Not measured.

## long-clock-error

**A clock error above 12 days can make an earlier edit win.**

**Found by** an independent tester of the core.

**How it showed.** After a write from a clock 13 days ahead, two tablets with right clocks edited that field a day apart, and the earlier edit won. In the mirror image, a tablet that was
five years slow and a crew mate wrote in turn, and took their stamps 256 s further into the future at each turn.

**Cause.** A write that follows a stamp ahead of its clock takes a position in a block above that stamp. Above a lead of 2^20 s the block grows with the lead. So the block shrinks when
the lead passes a power of two, and a slow clock jumps a whole block above a true stamp.

**Fix,** of the mirror image only. In a longer block, a write that follows a recent position stays within a second of it, so writes in turn take one block, and not one each.

**Left.** An edit can beat a later one if the lead passes a power of two between them. A slow clock that reads a date after 2026 dates its edit up to one block ahead, which is 32 s for a year.

**Built and undone.** The unused quarter of a second's stamps extended the block of one second to a lead of 31.7 days, with 4 positions per second up to 21 days and one above. The case at 13 days passed, and one at
49 days still failed. An independent tester then showed two regressions at a lead of 30 days. Every edit of a 0.4.0 tablet beat a later one of this release, since their blocks differed. And each write of a burst
gained a second. `upgrade_misorders_edits_after_fast_clock` and `repeated_edits_beat_later_edit_after_fast_clock` guard against both.

**Why stamps of 64 bits allow no full fix.** Shift all clocks of a history by one constant: "my clock is right and the stamp is false" becomes "the stamp is true and my clock is slow", and no
device can tell the two apart. The second requires that a write stays within a second of the stamp that it follows. The first requires a distinct position for each second of the lead.
A second has 2^24 stamps, which are 194 days.

| option | verdict |
|---|---|
| One position per second, up to 60 days | It has both faults of the attempt above. |
| A logarithmic scale within one second for all leads | At a lead of a year, a position is 17 minutes. Only [clocks that are known to be slow](clocks.md#reset-clocks-misorder-edits) use it. |
| Always the next stamp whose counter encodes the wall time | The counter wraps every 24 days, so at a lead of a year far more edits are misordered than now. |
| A device keeps the block that it chose when it first saw the stamp | Devices that first saw it at different leads would disagree for the rest of the lead. |
| Stamps of 96 bits | Exact. It changes every slot, entry and codec, and ends syncing with 0.4.0. Not built. |

**Test.** `slow_clock_after_release_date`, and `a_slow_and_a_right_clock_that_write_in_turn_take_one_block` in clock.rs. `long_clock_lead_misorders_edits` and `slow_clock_beats_edit_minutes_later` are expected failures.

**Cost.** None: the stamps have the same size.

**In 0.6.0,** see [lists of times](../decisions/clocks.md).

## meeting-with-reset-clock-empties-relay

**A relay that had a meeting under a reset clock lost its history at the correction.**

**Found by** an independent model tester of the fixes of relays.

**How it showed.** The relay's clock was 30 days slow for two meetings with an archive. After the correction it had dropped an edit that it carried, and three meetings did not bring that to the tablet.

**Cause.** Retention checkpoints are dated no earlier than the latest archive time. The first delivery under the reset clock removed that time for being in the future, so the next checkpoint had the reset time.

**Fix.** The removed time still dates checkpoints, until the present clock has run for a retention period. It cannot count for good, since the archive's clock may have been the wrong one.
A second tester found that a second reset replaced it by a time that the first had limited. The greater one now stays.
A third found that a correction between two resets dropped it, and without an event. It now expires only while it is ahead of the clock, through the event `RemovedNewsExpired`.

**Test.** `meeting_with_reset_clock_empties_relay`, `second_clock_reset_empties_relay` and `corrected_clock_reset_empties_relay`.

**Cost.** After all clocks are set back, history expires up to one retention period later.

## relay-clock-falsifies-last-contact

**A relay's fast clock made an old report the latest one.**

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that had been silent for 19 hours was heard of "just now". Its old report replaced a later one, so it was missing from the holders.

**Cause.** The first relay dates a report by its own clock, and the archive lowered a future time to the present.

**Fix.** A relay's own report precedes the others and has its clock's reading, also in 0.4.0. The receiver converts each time by that offset, if it is a minute or more. A time that is still in the future becomes the age of the device's boards, which the contact followed. Without one, the report is dropped.

**Test.** `fast_relay_clock_falsifies_last_contact`.

**Cost.** No bytes. If a relay's clock is set while it carries a report, that report's time can be off by the step.

## reset-clock-drives-stamps-ahead

**A clock that was reset to an earlier year took stamps into the future.**

**Found by** an independent tester of the core.

**How it showed.** A tablet whose clock was five years slow and a crew mate edited one field in turn. The mate's edit then beat a concurrent one that was made ten minutes later.

**Cause.** To the slow tablet every true stamp is years ahead, so `follow_in_block` chose a block of 256 s above it, and the next block at each turn. Only clocks before 2020 were known to be slow.

**Fix.** A clock that reads a date before this release uses no block longer than one second. A reset goes back to the date of the firmware, which is earlier. A clock that falls back to a later date [takes one block](clocks.md#long-clock-error).

**Test.** `slow_clock_drives_stamps_ahead`, and `a_reset_clock_keeps_the_stamps_in_the_present` in clock.rs.

**Cost.** The edits of such clocks are [ordered coarsely](clocks.md#reset-clocks-misorder-edits) among each other.

## reset-clock-empties-gateway

**A reset clock and its correction made a relay drop all that it carried.**

**Found by** an independent model tester of the core.

**How it showed.** A gateway restarted with its clock 30 days behind, which was then corrected. It held nothing afterwards, and its tablet did not get an edit that it had downloaded. 0.4.0 does the same.

**Cause.** Its last meeting with an archive looked old, so it left its boards. Each of the two jumps ended a period of its neighborhood, and the first expired all requests. The retention checkpoint from the wrong clock expired with the correction.

**Fix.** A gateway [keeps its boards](checks.md#simulated-relays-leave-devices-behind) without a recent archive. A backward jump expires no neighbor and no join request. Checkpoints and refill requests are dated no earlier than the latest news of an archive. A clock that jumps ahead by more than the retention period still expires relay data, since the device cannot tell that from having been off.

**Test.** `reset_clock_empties_gateway`, and `a_relay_keeps_what_it_carries_through_a_reset_and_a_correction_of_its_clock`.

**Cost.** While its clock is behind that news, a device expires no history. The relay budget still applies.

## reset-clocks-misorder-edits

**Of two edits from clocks before 2027, the earlier won.**

**Found by** an independent model tester of the fixes of storage and clocks, before they were released.

**How it showed.** Two tablets whose clocks were 20 days behind a stamp edited its field an hour apart, and the greater value won.

**Cause.** The [fix for reset clocks](clocks.md#reset-clock-drives-stamps-ahead) gave each the successor of that stamp, since a block of one second had no position for a lead above 12 days.

**Fix.** Such a clock takes a position on a logarithmic scale within the stamp's own second. A step is a minute at a lead of 20 days, and 17 minutes at a year.
Two such edits still tie within one step, since [a second has too few stamps](clocks.md#long-clock-error).

**Test.** `slow_clocks_misorder_edits`, and `a_reset_clock_that_reads_later_never_has_an_earlier_position` in clock.rs.

**Cost.** None: the stamps have the same size.

## since-ignores-clock-offset

**`history device --since 1h` ignored the node's clock offset.**

**Found by** an independent model tester of the clients.

**How it showed.** With `--clock-offset-s=-7200` it printed "No changes." just after a commit.

**Cause.** The duration was subtracted from the command's system clock.

**Fix.** It is subtracted from the node's `now_s`.

**Test.** `since_ignores_clock_offset`.

**Cost.** One status request.

## skewed-clock-keeps-crew-stale

**A crew with fast clocks stayed stale behind small relays.** The [fallback](0.7/blocked-tablets-wait-without-end.md) of 0.7.0 has fixed it.

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** In 1 of 24 random fleets it was stale after 80 round trips, and current after 5 with right clocks. 0.4.0 fails too.

**Cause.** Not traced. `expects_snapshots` compares the archive's time with the local clock.

**Fix.** None, and no code was tried.

**Test.** The expected failure `skewed_clock_keeps_crew_stale`.

**Cost.** None.

## slow-clock-dates-download

**A relay with a slow clock dropped its latest download when the clock was corrected.**

**Found by** an independent model tester of the fixes of relays.

**How it showed.** A relay started with a reset or stopped clock after eight days without power, and met an archive. After the correction, three meetings did not bring a tablet an edit of the day before.

**Cause.** The [earlier fix](clocks.md#meeting-with-reset-clock-empties-relay) dated history by the archive time from before the reset. Later ones are limited to the device's clock. It also took a reset to another date for elapsed time.

**Fix.** A device keeps the latest archive time without that limit. A retention checkpoint has the later of the two clocks as its date, and expires once both that clock and the device's own have moved by the retention period.
So a fast archive expires nothing either. Only an earlier archive time that arrives a retention period later replaces the kept one. Refill requests keep their clock.

**Test.** `reset_after_week_offline_empties_relay`, `stopped_clock_empties_relay`, `resets_to_two_dates_empty_relay`, and `a_relay_keeps_what_it_downloads_under_a_slow_clock_or_from_a_fast_archive`.

**Cost.** After an archive's fast clock is corrected, history expires up to one retention period later. The relay budget still applies.

## slow-clock-makes-board-look-fresh

**U4: a slow clock made a board that was 5 hours old look current.**

**Found by** an independent model tester of the console.

**How it showed.** A tablet that was 7 hours slow joined through a gateway without an uplink, and said "under a minute ago".

**Cause.** A time ahead of the local clock is lowered to that clock. That is right for news straight from an archive, but not for news from a relay.

**Fix.** A relayed time that is more than 5 minutes ahead is shown as unknown, here and wherever it is passed on. It still counts as news, which a tablet needs to notice that it is behind.

**Test.** `slow_clock_makes_board_look_fresh`.

**Cost.** Not measured.

**Left.** A clock that is slow by less than the board's age cannot be noticed this way. `current_as_of_s` is then the true time, and "ago" is too short by the clock's error. A tablet with a slow clock stays `unconfirmed` among the holders, which claims nothing.

`slow_clock_shortens_relayed_age` is expected to fail. A tablet that is 2 hours slow with a board of 5 hours gets the same messages, at the same readings of its clock, as a right one with a board of 3 hours from a relay whose clock has jumped 2 hours ahead. Any correction in the first case lets the relay's wrong clock change the tablet's times in the second, which the guarantees exclude.
