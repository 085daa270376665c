# A precondition on a large double failed as JavaScript writes it

**Found by** an independent model tester of the clients.

**How it showed.** For the stored double 1.2345678901234567e19, the precondition 12345678901234567000 always failed, as with 0.4.0.

**Cause.** JavaScript pads a double's shortest digits with zeros. The node read that as a 64-bit integer, which differs from the double's exact value.

**Fix.** A stored double also matches that one spelling, in a precondition and in a `filter`. A stored integer still matches only its exact value.

**Test.** `precondition_refuses_padded_double`.

**Cost.** None.
