# K71: pages skipped items after a duplicate id was resolved

**Found by** an independent model tester of items.

**How it showed.** A page ended with `1~xxxxxxxx`, that item was deleted, and the next page omitted `10` to `19`.

**Cause.** `slots_after` fell back to the suffixed text as a position.

**Fix.** A suffixed cursor names its slot by key, shown or not. While two items share an id, `next` has the suffix for either, since the plain id can pass to the other.

**Test.** `page_skips_items_after_resolved_duplicate`.

**Cost.** Not measured.
