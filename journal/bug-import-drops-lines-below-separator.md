# An import dropped the lines between `sep=;` and the header without a warning

**Found by** an independent model tester of the clients.

**How it showed.** A row above the header was missing, and nothing said so.

**Cause.** A first line `sep=` turned off the warning about all lines above the header.

**Fix.** Only that line and blank lines are exempt.

**Test.** `a_preamble_is_ignored_with_a_warning`.

**Cost.** Not measured.
