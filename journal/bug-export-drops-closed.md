# The import of an export gave a closed board as open

**Found by** an independent model tester of field use.

**How it showed.** The imported board accepted edits.

**Cause.** Neither format had that property.

**Fix.** The rows of a closed board have `board_closed`. An import closes a board once, and only if an import on this device has created it for that `board_id`.

A second tester found three faults in the first form of this fix. It closed any imported board with the name, took every column `board_closed` for the property, and failed when run again after a tablet had left the closed board.

**Test.** `a_closed_board_is_imported_closed_and_stays_open_once_reopened`, `import_closes_live_board`, `import_drops_board_closed_field`, `repeated_import_fails_on_closed_board`.

**Cost.** Release 0.4.0 refuses such a JSON Lines file, and reads the CSV column as a field.
