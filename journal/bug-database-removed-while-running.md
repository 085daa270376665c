# K55: a database that was removed under a running node was not rebuilt

- **Found by** an independent model tester of storage.
- **Symptom.** Commits were acknowledged, but every meeting failed until a restart.
- **Cause.** A reader's failure to open the file counted as neither damage nor a failed read.
- **Fix.** Each failure and each maintenance checks that the path still names the open file. If not, the open file is copied back and
  the store is rebuilt.
- **Test.** `a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log`, and the regression case
  `database_removed_while_running`.
- **Cost.** Not measured.
