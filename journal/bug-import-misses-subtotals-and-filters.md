# Open: an import misses some subtotals and filter lines

**Found by** an independent model tester of the fixes of imports.

**How it showed.** `B Total,1,5` created a board. `Item,(All)` above the header, or a setting above a header with year columns, gave wrong items.

**Cause.** A row count of 1 marks a total only beside a matching `count`. A line that starts with `Item` is the header at once.

**Fix.** None, and no code was tried.

**Test.** The expected failures `import_creates_subtotals_after_single_row` and `import_takes_filter_line_as_header`.

**Cost.** None.
