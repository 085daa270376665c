# A tablet refused a file with the namesake of a closed board that it had imported

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** The tablet had imported a closed board, and left it. A later file also had an open board of that name. Each attempt failed with "this device does not store board".

**Cause.** Boards of one name are paired by their items, which a tablet cannot read on a board that it has left. So it paired them in the order of the file.

**Fix.** A closed board of the file is first paired with the board that an import has created for it, by its request id.

**Test.** `import_pairs_left_board_with_namesake`.

**Cost.** Two more requests for each closed board of an export. Not measured.
