# `PATCH /v1/boards/ID` with `{}` committed an empty transaction

**Found by** an independent model tester of field use.

**How it showed.** The request succeeded, and added a transaction.

**Cause.** Nothing required a name or `closed`.

**Fix.** It fails with `invalid_request`.

**Test.** `tests/http/item_tags.rs`.

**Cost.** Not measured.
