# W1: the console edited another item with the same id

**Found by** an independent model tester of the console, and its second form by one of the clients.

**How it showed.** After its item was deleted or moved, Edit continued on another board's item with that id. When a sync gave the id to an earlier task, the first Save wrote to that task.

**Cause.** Forms held only an id, and the API had no other name for an item.

**Fix.** Items have tags: an `identity` and a `version`. Edit, Move, Draw, Restock and Delete send one in `if_match`, and `GET /v1/boards/ID/item/location` follows an identity.

**Test.** `stale-forms.test.js` of the console, and `tests/http/item_tags.rs`.

**Cost.** Not measured.
