# A clock error above 12 days can make an earlier edit win (open)

**Found by** an independent tester of the core.

**How it showed.** After a write from a clock 13 days ahead, two tablets with right clocks edited that field a day apart, and the earlier edit won. In the mirror image, a tablet that is
years slow takes stamps minutes into the future. That needs a slow date after this release's, since [earlier ones are recognized](bug-reset-clock-drives-stamps-ahead.md).

**Cause.** A write that follows a stamp ahead of its clock takes a position in a block above that stamp. Above a lead of 2^20 s the block grows with the lead. So the block shrinks when
the lead passes a power of two, and a slow clock jumps a whole block above a true stamp.

**Why stamps of 64 bits allow no fix.** Shift all clocks of a history by one constant: "my clock is right and the stamp is false" becomes "the stamp is true and my clock is slow", and no
device can tell the two apart. The second requires that a write stays within a second of the stamp that it follows. The first requires a distinct position for each second of the lead,
with room for the writes of that second. A second has 2^24 stamps, which cover at most 24 days at 8 per second, and 194 days at one.

| option | verdict |
|---|---|
| A logarithmic scale within one second | At a lead of a year, one position is about a minute, and each write of a burst gains that much. The present rule errs only near a power of two. |
| One position per second up to 60 days | It only moves the boundary, and misorders every such write against a device of 0.4.0. |
| Stamps of 96 bits | Exact. It changes every slot, entry and codec, and ends syncing with 0.4.0. Not built. |

**Test.** `long_clock_lead_misorders_edits` and `slow_clock_after_release_date`, both expected failures.
