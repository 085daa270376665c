# An archive with a fast clock passes a false date to other moved tasks

**Open.** Found by reading, as a limit of the [resumable bounds](../../decisions/resumable-bounds.md). Release 0.6.0 has it too.

**How it shows.** A tablet and the archive are a day ahead, and that tablet edits 3,000 moved tasks. After an interrupted meeting, another tablet's edit of a task that no wrong clock has written beats a later one.

**Cause.** The archive cannot tell its own fast clock from a slow tablet, for which each recent write would be a row. Above `MAX_DISPUTED_ROW_COUNT` it sends one floor for all moved tasks.

**Attempts.** Two were built, and the case passes with each. Neither is kept: they make each meeting of a tablet with a slow clock, which is one common fault, pay for a wrong order that needs two wrong clocks and an interrupted meeting.

The table has the bytes that a tablet with a clock five years behind received in five complete meetings (`metered`, without relaying). Each brought one small edit of its board. The tasks are on another board.

| Tasks, and edits between meetings | As it is | Never one floor | One floor only if the archive's 4,096 rows do not reach the tablet's time |
|---|--:|--:|--:|
| 3,000 and 100 | 0.8 kB | 35 to 66 kB | the same |
| 3,000 and 1,000 | 0.8 kB | 78 to 99 kB | the same |
| 20,000 and 100 | 0.8 kB | 55 to 153 kB | 0.8 kB |
| 20,000 and 1,000 | 0.8 kB | 100 to 179 kB | 0.8 kB |

Those rows also precede the catch-up, so in shorter windows the tablet would get its boards only when it declines them. They are of other boards, which R14 excludes.
In a large fleet the second rule moves the cost to the tablets that are behind by 128 to 4,096 written tasks (not measured). A fix needs a third clock, such as the majority of the archive's peers.

**Test.** `safety/fast_archive_passes_date_to_moved_task`, an expected failure.
