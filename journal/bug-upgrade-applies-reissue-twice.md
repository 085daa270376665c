# K22: the upgrade of a killed tablet counted a written-off transaction twice

- **Found by** an independent model tester of operations.
- **Symptom.** Under 0.3.0 a tablet got a write-off, then snapshots from a second archive that had the transaction, and was killed.
  After the upgrade it applied the reissue on top of the original, and differed for good.
- **Cause.** `convert_state` computed `unverified_write_offs` from the save point's visible cut. The snapshots were only in the journal.
- **Fix.** `finish_conversion` computes it after the last event of the old format.
- **Test.** The regression case `upgrade_applies_reissue_twice`.
- **Cost.** Not measured.
