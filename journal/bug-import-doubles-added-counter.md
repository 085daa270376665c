# An import counted a tablet's additions twice

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A tablet began a counter with `add`, and its export was imported on an archive before its transactions arrived. Every device showed twice the count.

**Cause.** Such a counter has no initial value, so the import's counted, although its create had lost. That value already included the additions.

**Fix.** An import that loses to another create gives no counter an initial value.

**Test.** `import_doubles_added_counter` and `tests/meetings/imports.rs`.

**Cost.** A counter that only the losing import has starts at 0. A device of 0.4.0 shows the doubled count until it is upgraded. Not measured.
