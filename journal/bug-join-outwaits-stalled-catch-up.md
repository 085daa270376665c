# A join waited up to a minute beyond the timeout of a stalled catch-up

- **Found by** an independent model tester of the core.
- **Symptom.** The board was still joining after 42 s instead of 30 s.
- **Cause.** Nothing woke the writer thread at that deadline, so the next maintenance ended the wait.
- **Fix.** The writer thread advances again at the earliest deadline of an open response.
- **Test.** The regression case `join_outwaits_stalled_catch_up`.
- **Cost.** Not measured.
