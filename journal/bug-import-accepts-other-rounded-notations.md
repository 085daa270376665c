# An import accepted the rounded ids `1E+17` and `1.23457e+17`

**Found by** an independent model tester of the clients.

**How it showed.** They became item ids without a warning.

**Cause.** The check required a fraction and an upper-case `E`.

**Fix.** Both are errors in the item column. In a field they give a warning that names the rounding, and no error, because programs write real numbers that way and 0.4.0 imports them.

**Test.** `every_notation_of_a_rounded_id_is_reported`.

**Cost.** Not measured.
