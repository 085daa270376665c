# T6: the Rust client sent an infinite number as `null`

**Found by** an independent model tester of the clients.

**How it showed.** The commit succeeded, and removed the field.

**Cause.** `serde_json` writes such a number as `null`.

**Fix.** The client refuses it with `invalid_request`, in operations, preconditions and filters.

**Test.** `the_typed_client_refuses_a_number_that_is_not_finite`.

**Cost.** Not measured.
