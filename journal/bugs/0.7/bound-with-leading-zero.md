# A bound with a leading zero omitted text

- **Found by** an independent model tester of the clients, on real nodes. Release 0.6.0 does not have it.
- **Showed as** `find --where 'shift>=0600'` without the row `0700 hrs`.
- **Cause.** The rule that reads the bound `.5` as a number also read `0600` as 600, and a number bounds only text that is a plain decimal.
- **Fix.** A bound with a leading zero stays text, as in the console and in `item set`. A second tester showed that it then omitted the number 1400, as in 0.6.0. With `coerce_text` it now compares both.
- **Test.** `answers/bound_with_leading_zero_omits_text` and `answers/bound_with_leading_zero_omits_numbers`.
- **Cost.** None.
