# A clock error above 12 days made an earlier edit win (open above 31 days)

**Found by** an independent tester of the core.

**How it showed.** After a write from a clock 13 days ahead, two tablets with right clocks edited that field a day apart, and the earlier edit won. In the mirror image, a tablet that was
five years slow and a crew mate wrote in turn, and took their stamps 256 s further into the future at each turn.

**Cause.** A write that follows a stamp ahead of its clock takes a position in a block above that stamp. Above a lead of 2^20 s the block grew with the lead. So the block shrinks when
the lead passes a power of two, and a slow clock jumps a whole block above a true stamp.

**Fix.** The unused quarter of a second's stamps extends the block of one second to a lead of 31.7 days, with 4 positions per second up to 21 days and one above. Shorter leads keep the positions
of 0.4.0. In a longer block, a write that follows a recent position stays within a second of it, so writes in turn take one block, and not one each.

**Left.** Above 31.7 days the block still grows with the lead. An edit can beat a later one if the lead passes that limit or a power of two between them. A slow clock that reads a date after 2026 dates its
edit up to one block ahead, which is 32 s for a year.

**Why stamps of 64 bits allow no full fix.** Shift all clocks of a history by one constant: "my clock is right and the stamp is false" becomes "the stamp is true and my clock is slow", and no
device can tell the two apart. The second requires that a write stays within a second of the stamp that it follows. The first requires a distinct position for each second of the lead.
A second has 2^24 stamps, which are 194 days.

| option | verdict |
|---|---|
| One position per second, up to 60 days | Each write of a burst would gain a second from 12 days on, which the test of bursts at 20 days forbids. |
| A logarithmic scale within one second for all leads | At a lead of a year, a position is 17 minutes. Only [clocks that are known to be slow](bug-reset-clocks-misorder-edits.md) use it. |
| Always the next stamp whose counter encodes the wall time | The counter wraps every 24 days, so at a lead of a year far more edits are misordered than now. |
| A device keeps the block that it chose when it first saw the stamp | Devices that first saw it at different leads would disagree for the rest of the lead. |
| Stamps of 96 bits | Exact. It changes every slot, entry and codec, and ends syncing with 0.4.0. Not built. |

**Test.** `long_clock_lead_misorders_edits`, `slow_clock_after_release_date`, and the tests in clock.rs. `clock_lead_above_month_misorders_edits` and `slow_clock_beats_edit_minutes_later` are expected failures.

**Cost.** At a lead of 12 to 31 days, the edits of a 0.4.0 device are not ordered against those of this release. The codec cannot estimate the wall time of such a stamp; its bytes are not measured.
