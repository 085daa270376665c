# T5: the bindings' `read` and `find_items` omitted pending tasks

**Found by** an independent model tester of the clients.

**How it showed.** An app showed a draw and lost sight of its task. A comparison of each call with the HTTP API also found that `list_boards` gave an archive's boards no age, and that history had no `exact`.

**Cause.** The records had no such fields, and the age was added in the HTTP handler.

**Fix.** Both results have `pending`, `read_item_history` takes `exact`, and `Node::list_boards` adds the age.

**Test.** `test_bindings.py`.

**Cost.** Not measured.
