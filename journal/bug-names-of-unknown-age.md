# Open: a board name without a stamp cannot be ordered

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** After an upgrade, a join by an ambiguous name succeeded. After an unrelated write-off, a relayed earlier rename replaced a later name, and a valid join was refused. 0.4.0 fails both cases too.

**Cause.** Such names have no [stamp](bug-downloaded-names-lack-stamps.md), and by the code an archive does not send them again.

**Fix.** None, and no code was tried. Left to try: take the stamps from the next meeting with an archive.

**Test.** `unknown_age_name_joins_wrong_board` and `write_off_reverts_later_name`, both expected failures.

**Cost.** None.
