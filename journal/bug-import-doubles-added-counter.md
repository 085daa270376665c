# An import counted a tablet's additions twice

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A tablet began a counter with `add`, and its export was imported on an archive before its transactions arrived. Every device showed twice the count.

**Cause.** Such a counter has no initial value, so the import's counted, although its create had lost. That value already included the additions.

**Fix.** An import's initial values do not count if the item's create is older by the wall clocks. A first fix removed them after any other create, which turned a count of 37 into -3 when that create came a day later; a tester of the fix found that. The rule now applies on reading, so it does not depend on the order of arrival.

**Test.** `import_doubles_added_counter`, `later_create_zeroes_imported_count` and `tests/meetings/imports.rs`.

**Cost.** A counter that only the import of an older item has starts at 0. A device of 0.4.0 shows the doubled count until it is upgraded. Not measured.
