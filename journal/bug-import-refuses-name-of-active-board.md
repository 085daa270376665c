# An import refused the name of an active board that an unstored board also has

**Found by** an independent model tester of the clients.

**How it showed.** A tablet stored one of two boards named `North`. An import of rows for `North` failed with "2 boards are named", as with 0.4.0.

**Cause.** The import resolved the name among all known boards, although it can write only to stored ones.

**Fix.** Of several boards with the name, it uses the only one that the device stores or joins.

**Test.** `import_refuses_name_of_active_board`.

**Cost.** None.
