# `find` missed shown values and imported names

**Found by** the review of 0.6.0, in its test of users and from public reports of other systems.

**How it showed.** `radio_code=1207` selected nothing in a text column, and `Status!=done` selected everything.

**Cause.** A typed value had one JSON type, which a table does not show. An import changes names, and `find` checked a name only for an empty result.

**Fix.** Queries and pages take `coerce_text`, which `find` and `board find` set. Without it the API keeps its types. Expanding `12` to `in [12, "12"]` in the client needs no new key, but cannot express a bound. A name that no item has is tried as an import stores it. `find` warns of each name that stays unknown, and with `--json` of those whose condition selects absent fields.

**Test.** `answers/find_misses_numeric_text`, `answers/find_excludes_nothing_for_unknown_name` and `answers/find_selects_by_shown_value`

**Cost.** Up to two more scans for a name with capitals or spaces, and one for a name that no listed row has. Not measured.
