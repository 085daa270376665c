# An archive's writer got four uploads at a time instead of 96

**Found by** reading the code, before a change of the number of planners. No release had it.

**Cause.** The uploads wait in a second `WorkQueue`, which registers no session. The rule that scales the planners with the sessions (archive-memory-exceeds-limit-by-chance.md) held it at its minimum.
With 2,000 tablets the two archives flushed 8,477 and 10,769 times, and the last upload ended after 127 s.

**Fix.** That queue has a fixed number of permits. The number stays 4, since [96 proved slower](../../decisions/archive-queue.md#the-uploads) at full size.

**Test.** `a_fixed_count_needs_no_registered_session`.

**Cost.** None, since the number is unchanged.
