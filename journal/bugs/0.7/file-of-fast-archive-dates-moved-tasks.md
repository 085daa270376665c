# A file from an archive with a fast clock dated every moved task ahead

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** A tablet imported the file and edited an unrelated task that had moved. That edit beat one of an hour later.

**Cause.** A file does not know its reader's clock, so the archive folded every bound that was not ahead of its own into a floor in the future.

**Fix.** That of [the false date on all moved tasks](false-date-passes-to-all-moved-tasks.md): a reader that shows the archive's cut ignores such a floor.

**Test.** `safety/file_of_fast_archive_dates_moved_tasks`.

**Cost.** None of its own.
