# An import created items from rows of totals

**Found by** an independent model tester of the clients.

**How it showed.** `Total,2,42` under `board,item,count`, and `Total,,$1200` under `item,title,cost`, became items without a warning.

**Cause.** The label counted only in the item cell if that had text, and only plain numbers counted as sums.

**Fix.** A label before a row count is a total, and amounts and durations count as numbers. A row that fits only in part, such as `Total,hose,42`, can be an item of a board `Total` in an export, so it is imported with a warning. An export escapes numeric ids and ids with a label, so neither new rule drops one of its rows.

**Test.** `import_creates_row_of_totals`, `totals_with_row_counts_and_amounts_are_ignored` and `ambiguous_totals_are_imported_with_a_warning`.

**Cost.** A typed item `Total` whose only values are amounts needs an apostrophe, as the warning says. Time is not measured.
