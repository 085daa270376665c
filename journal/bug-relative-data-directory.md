# An embedded node stopped syncing when its app changed the working directory

**Found by** an independent model tester of the clients.

**How it showed.** Every meeting failed with `storage_failed`.

**Cause.** The node kept a relative path, and opens files later.

**Fix.** `Node::start` makes the path absolute.

**Test.** `test_bindings.py`.

**Cost.** Not measured.
