# A first fix of rebuilds on a full disk deleted the last copies of entries

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** With the reserve used up, the tablet deleted the damaged store, and exited because the new one did not fit.
- **Cause.** To reuse its space, the rebuild held the entries only in memory.
- **Fix.** A damaged store is deleted only after each of its entries is in the new store or known to be archived. A removed database is
  moved back in parts, which needs no free space.
- **Test.** The regression case `rebuild_without_reserve_deletes_custody`.
- **Cost.** Not measured.
