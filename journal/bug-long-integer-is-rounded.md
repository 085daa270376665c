# Open: a long integer that ends in zeros is stored as a double

**Found by** an independent model tester of the clients.

**How it showed.** 89014103211118510000 was read back as 8.901410321111851e19, whose exact value ends in 80. A `filter` rounded any long number.

**Cause.** The check compares the significant digits with the double's shortest form. A `filter` was not checked.

**Fix.** A `filter` gets the checks of a body, and the console sends large doubles with an exponent. Refusing the integer was tried and undone, since it failed `each_printed_form_of_a_float_is_accepted`: JavaScript and Rust print that double as the same text, so they could not write back a value that they had read.

**Test.** `long_integer_is_rounded`, an expected failure.

**Cost.** None.
