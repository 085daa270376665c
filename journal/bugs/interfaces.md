# API, command line and bindings

Input was accepted in a form that the node then read differently.

## client-sends-infinity-as-null

**T6: the Rust client sent an infinite number as `null`.**

**Found by** an independent model tester of the clients.

**How it showed.** The commit succeeded, and removed the field.

**Cause.** `serde_json` writes such a number as `null`.

**Fix.** The client refuses it with `invalid_request`, in operations, preconditions and filters.

**Test.** `the_typed_client_refuses_a_number_that_is_not_finite`.

**Cost.** Not measured.

## closed-http-1-0-request-continues

**Closing an HTTP/1.0 connection did not cancel its request.**

**Found by** an independent model tester of the clients.

**How it showed.** The meeting went on.

**Cause.** Only sending bytes tells a close from a half-close, and HTTP/1.0 has no interim response.

**Fix.** The node sends the first byte of the response early.

**Test.** `closed_http_1_0_request_keeps_meeting`, and the tests of `http/connections.rs`.

**Cost.** Not measured.

## commit-file-with-repeated-key

**`commit` ignored the first of two equal keys.**

**Found by** an independent model tester of the clients.

**How it showed.** A precondition with two `fields` checked only the second, so the transaction committed.

**Cause.** The command reads each operation and precondition into a map to resolve board names, and the map keeps the last value.

**Fix.** A repeated key is an error, as in the HTTP API.

**Test.** `commit_file_with_repeated_key`.

**Cost.** None.

## empty-board-update

**`PATCH /v1/boards/ID` with `{}` committed an empty transaction.**

**Found by** an independent model tester of field use.

**How it showed.** The request succeeded, and added a transaction.

**Cause.** Nothing required a name or `closed`.

**Fix.** It fails with `invalid_request`.

**Test.** `tests/http/item_tags.rs`.

**Cost.** Not measured.

## environment-overrides-data-directory

**`RIDGESYNC_API` took precedence over `--data-dir`.**

**Found by** an independent model tester of the clients.

**How it showed.** A draw was committed on another node.

**Cause.** The options did not tell a variable from a flag.

**Fix.** With that flag, `RIDGESYNC_API` and `RIDGESYNC_TOKEN` are ignored.

**Test.** `environment_overrides_data_directory_flag`.

**Cost.** Not measured.

## filter-matches-wrong-items

**K86: `filter` took different names for equal.**

**Found by** an independent model tester of the clients, and its other forms by those of field use and the console.

**How it showed.** `Hùng` matched `Hưng`. A count matched no supply. Pending tasks ignored the filter, and `search` matched their withheld values.

**Cause.** The filter compared sort keys, and only fields of shown items.

**Fix.** It keeps accents, also compares counts, and applies to the known values of pending tasks. So does `search`.

**Test.** `filter_ignores_accents`, `a_filter_matches_a_count`, and `conflicts.test.js` of the console.

**Cost.** Not measured.

## finite-stream-truncated

**A shutdown ended a finite change stream as if it were complete.**

**Found by** an independent model tester of the clients.

**How it showed.** With `follow=false`, SIGTERM gave status 200 and only some of the events.

**Cause.** Every stream ended silently at a shutdown.

**Fix.** If events remain, the stream ends with an error event.

**Test.** `finite_stream_truncated_by_shutdown`.

**Cost.** Not measured.

## long-integer-is-rounded

**Open: a long integer that ends in zeros is stored as a double.**

**Found by** an independent model tester of the clients.

**How it showed.** 89014103211118510000 was read back as 8.901410321111851e19, whose exact value ends in 80. A `filter` rounded any long number.

**Cause.** The check compares the significant digits with the double's shortest form. A `filter` was not checked.

**Fix.** A `filter` gets the checks of a body, and the console sends large doubles with an exponent. Refusing the integer was tried and undone, since it failed `each_printed_form_of_a_float_is_accepted`: JavaScript and Rust print that double as the same text, so they could not write back a value that they had read.

**Test.** `long_integer_is_rounded`, an expected failure.

**Cost.** None.

## null-filter-matches-count

**`null` in a filter matched a supply that has that count.**

**Found by** an independent model tester of the clients.

**How it showed.** One supply matched both `{"count":40}` and `{"count":null}`.

**Cause.** A filter accepts the field or the count, and the absent field matched `null`.

**Fix.** An absent field counts only if the item has no such counter either.

**Test.** `null_filter_matches_count`.

**Cost.** None.

## page-skips-items

**K71: pages skipped items after a duplicate id was resolved.**

**Found by** an independent model tester of items.

**How it showed.** A page ended with `1~xxxxxxxx`, that item was deleted, and the next page omitted `10` to `19`.

**Cause.** `slots_after` fell back to the suffixed text as a position.

**Fix.** A suffixed cursor names its slot by key, shown or not. While two items share an id, `next` has the suffix for either, since the plain id can pass to the other.

**Test.** `page_skips_items_after_resolved_duplicate`.

**Cost.** Not measured.

## precondition-on-withheld-value

**K27: a precondition passed on a withheld, outdated value.**

**Found by** an independent model tester of field use.

**How it showed.** A pending task of 0.3.0 listed `status` as missing, and a precondition on its old value committed.

**Cause.** `Precondition::check` had its own test for a missing field, which ignored minimum versions.

**Fix.** It uses the `missing_fields` that clients see.

**Test.** `precondition_matches_withheld_value`.

**Cost.** None.

## precondition-refuses-padded-double

**A precondition on a large double failed as JavaScript writes it.**

**Found by** an independent model tester of the clients.

**How it showed.** For the stored double 1.2345678901234567e19, the precondition 12345678901234567000 always failed, as with 0.4.0.

**Cause.** JavaScript pads a double's shortest digits with zeros. The node read that as a 64-bit integer, which differs from the double's exact value.

**Fix.** A stored double also matches that one spelling, in a precondition and in a `filter`. A stored integer still matches only its exact value.

**Test.** `precondition_refuses_padded_double`.

**Cost.** None.

## relative-data-directory

**An embedded node stopped syncing when its app changed the working directory.**

**Found by** an independent model tester of the clients.

**How it showed.** Every meeting failed with `storage_failed`.

**Cause.** The node kept a relative path, and opens files later.

**Fix.** `Node::start` makes the path absolute.

**Test.** `test_bindings.py`.

**Cost.** Not measured.

## repeated-field-drops-value

**Of two values for one field, the command line silently used the last.**

**Found by** an independent model tester of the clients.

**How it showed.** `board find --where status=open --where status=assigned` listed only the assigned tasks.

**Cause.** The arguments were collected in a map, as were those of `item create`, `item set` with `--unset`, and `move --set`.

**Fix.** All four refuse two different values for one field.

**Test.** `repeated_where_drops_condition`, `repeated_field_drops_value`.

**Cost.** None.

## repeated-field-name-drops-value

**A repeated name in `fields` or `counters` lost one of its values.**

**Found by** an independent model tester of the clients.

**How it showed.** The API, `commit` and an import of JSON Lines saved `{"count":1,"count":2}` as 2, without an error.

**Cause.** These objects are parsed into maps, which keep the last value. Only the keys of an operation were checked.

**Fix.** All three use `check_unique_keys`, which refuses a repeated key in any object of the text, also one that is escaped differently.

**Test.** `repeated_field_name_drops_value` and `a_key_is_unique_only_within_its_object`.

**Cost.** One more pass over each body or line. Not measured.

## repeated-if-drops-condition

**Of several conditions on one field, the command line sent only the last.**

**Found by** an independent model tester of the clients.

**How it showed.** A delete committed although one `--if` was false.

**Cause.** They were collected into one map.

**Fix.** Each is its own precondition.

**Test.** `repeated_if_drops_condition`.

**Cost.** Not measured.

## search-matches-generated-ids

**U8: the console's search matched ids that it never shows.**

**Found by** an independent model tester of the console.

**How it showed.** "Mop up sector 41" found up to all 300 tasks.

**Cause.** `41` is part of many generated ids.

**Fix.** The console passes `skip_generated_ids`, with which such an id matches only as a whole.

**Test.** `boards.test.js` of the console.

**Cost.** Not measured.

## since-reads-date-as-seconds

**`--since 20990108` was read as Unix seconds.**

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** The history started in 1970.

**Cause.** The number was tried first.

**Fix.** A date comes first.

**Test.** `times_are_utc_unless_they_have_an_offset`.

**Cost.** Not measured.

## stalled-reader-holds-cut

**T4: each stalled reader of a cut held 14 MB.**

**Found by** an independent model tester of stress.

**How it showed.** With 720,000 writers, readers of `GET /v1/changes?include_cut=true` kept that memory.

**Cause.** The cut was serialized at once, also in `POST /v1/read`.

**Fix.** Both write it in chunks of 64 KiB, as the socket takes them.

**Test.** `a_cut_of_any_size_is_written_in_bounded_chunks`. The measurement with 720,000 writers was not repeated.

**Cost.** Not measured.

## tablet-starts-nine-threads

**K93: a tablet without boards started nine threads for sessions.**

**Found by:** an independent model tester of clients.

**Symptom:** A new tablet had nine such threads until its next start, where four are promised.

**Cause:** A device without boards was taken for a gateway, and got an archive's threads.

**Fix:** Only an archive gets them.

**Test:** `answers/new_tablet_starts_nine_threads`.

**Cost:** A gateway plans three responses at a time instead of eight. Not measured.
