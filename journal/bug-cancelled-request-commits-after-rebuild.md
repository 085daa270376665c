# K26: after a rebuild, a cancelled request committed

- **Found by** an independent model tester of storage.
- **Symptom.** It took a power loss, a whole run, and then a lost database. A repeated request also created a second board.
- **Cause.** A start added only the request ids of unarchived transactions to the mirror.
- **Fix.** It adds every outcome but those of archived transactions, whose entries carry the hash of their request id. So does a trim.
- **Test.** `notices_outcomes_and_created_boards_survive_each_recovery`, and the regression case `cancellation_after_rebuild`.
- **Cost.** Not measured.
