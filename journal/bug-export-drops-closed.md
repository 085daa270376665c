# The import of an export gives a closed board as open

**Found by** an independent model tester of field use.

**How it showed.** The imported board accepted edits.

**Cause.** Neither format has that property. The round trip is promised for boards, items, values and types.

**Attempt.** A `board_closed` column and member were added, and undone. A second tester showed that the import then closed a live board of the same name, dropped a field with that name, and could not be repeated after a tablet had left the closed board. With those corrected, release 0.4.0 still refused or misread such files. An open board loses nothing, so the export now only warns, and `ridgesync board close` closes the imported board.

**Test.** `import_closes_live_board`, `import_drops_board_closed_field` and `repeated_import_fails_on_closed_board` guard against those faults. `import_reopens_closed_board` is expected to fail.

**Cost.** None.
