# K86: `filter` took different names for equal

**Found by** an independent model tester of the clients, and its other forms by those of field use and the console.

**How it showed.** `Hùng` matched `Hưng`. A count matched no supply. Pending tasks ignored the filter, and `search` matched their withheld values.

**Cause.** The filter compared sort keys, and only fields of shown items.

**Fix.** It keeps accents, also compares counts, and applies to the known values of pending tasks. So does `search`.

**Test.** `filter_ignores_accents`, `a_filter_matches_a_count`, and `conflicts.test.js` of the console.

**Cost.** Not measured.
