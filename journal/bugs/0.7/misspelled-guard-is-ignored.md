# A misspelled guard committed unguarded

**Found by** the review of 0.6.0.

**How it showed.** `POST /v1/transactions?if-match=TAG` overwrote a newer value, and `POST /v1/alerts?request_id=` sent twice.

**Cause.** Each handler decided for itself whether to read its query string, and whether to refuse unknown keys.

**Fix.** One layer refuses, on every request but a `GET`, each key that the endpoint's OpenAPI description lacks.

**Test.** `answers/misspelled_guard_is_ignored`.

**Cost.** A client that adds keys of its own to such requests must drop them.
