# An archive with a fast clock passes a false date to other moved tasks

**Open.** Found by reading, as a limit of the [resumable bounds](../../decisions/resumable-bounds.md). Release 0.6.0 has it too.

**How it shows.** A tablet and the archive are a day ahead, and that tablet edits 3,000 moved tasks. After an interrupted meeting, another tablet's edit of a task that no wrong clock has written beats a later one.

**Cause.** The archive cannot tell its own fast clock from a slow tablet, for which each recent write would be a row. Above `MAX_DISPUTED_ROW_COUNT` it sends one floor for all moved tasks.

**Test.** `safety/fast_archive_passes_date_to_moved_task`, an expected failure.
