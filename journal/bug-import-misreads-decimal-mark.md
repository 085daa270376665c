# K67: an import stored the count "2,000" as 2

**Found by** an independent model tester of field use, and its second form by one of the clients.

**How it showed.** The list `3,4` in another column divided a count by 1,000. In its own column it multiplied 40 frequencies by 1,000.

**Cause.** One cell chose the decimal mark for the whole file, without a warning.

**Fix.** An ambiguous number is read silently only with `--decimal-mark`, with a point in a comma-separated file that nothing contradicts, or if its own column has a cell with both marks. A likely mark gives a warning, and a doubtful one an error. A count is never taken to end in three zero decimals.

**Test.** `import_divides_count_by_1000`, `import_multiplies_column_by_1000`, and `tests/cli/import.rs`.

**Cost.** Some files that were read correctly now need `--decimal-mark`.
