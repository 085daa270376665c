# A repeated name in `fields` or `counters` lost one of its values

**Found by** an independent model tester of the clients.

**How it showed.** The API, `commit` and an import of JSON Lines saved `{"count":1,"count":2}` as 2, without an error.

**Cause.** These objects are parsed into maps, which keep the last value. Only the keys of an operation were checked.

**Fix.** All three use `check_unique_keys`, which refuses a repeated key in any object of the text, also one that is escaped differently.

**Test.** `repeated_field_name_drops_value` and `a_key_is_unique_only_within_its_object`.

**Cost.** One more pass over each body or line. Not measured.
