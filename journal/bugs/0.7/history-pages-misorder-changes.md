# The pages of a history misordered concurrent changes

**Found by** the list of known bugs of 0.6.0.

**How it showed.** An author had shown a fast clock's edit. One long page had its change before a later concurrent one, and pages of one change had it after.

**Cause.** Pages were cut in the order of the entries' stamps, and only then sorted by time.

**Fix.** The index has each entry's wall time. All changes of the item are sorted before a page is cut, each by the stamp that it would have if its author had seen only that item.

**Rejected on paper:** the page's insertion sort on all changes. A later arrival can block a swap, and so move a change across a client's cursor. The chosen key depends only on the causal past.

**Left.** The searches of one query end after 400 reads. The remaining changes keep the order of their stamps, and are sorted within their page as before.

**Test.** `answers/history_pages_misorder_concurrent_changes`, and `pages_have_the_order_of_one_long_page_after_wrong_clocks_and_keep_it_when_changes_arrive`.

**Cost.** One byte for each posting with right clocks. The index has a new format, so an upgraded archive builds it again in the background. Time was not measured.
