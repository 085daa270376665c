# A search missed an attachment's name

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** A row showed `evacuation-map.pdf`, and a search for `evacuation` found nothing. A search for the shown `0.000001` missed that float too.

**Cause.** The file's name is the field's name, and a search read only values. It spelled a float only as JSON does.

**Fix.** It reads the field's name in place of a reference, and a float in both spellings.

**Test.** `answers/search_omits_shown_attachment_name`.

**Cost.** Not measured.
