# A clock error above 12 days can make an earlier edit win (open)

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
| A logarithmic scale within one second for all leads | At a lead of a year, a position is 17 minutes. Only [clocks that are known to be slow](bug-reset-clocks-misorder-edits.md) use it. |
| Always the next stamp whose counter encodes the wall time | The counter wraps every 24 days, so at a lead of a year far more edits are misordered than now. |
| A device keeps the block that it chose when it first saw the stamp | Devices that first saw it at different leads would disagree for the rest of the lead. |
| Stamps of 96 bits | Exact. It changes every slot, entry and codec, and ends syncing with 0.4.0. Not built. |

**Test.** `slow_clock_after_release_date`, and `a_slow_and_a_right_clock_that_write_in_turn_take_one_block` in clock.rs. `long_clock_lead_misorders_edits` and `slow_clock_beats_edit_minutes_later` are expected failures.

**Cost.** None: the stamps have the same size.
