# History listed an edit of a suffixed item under the id of another

**Found by** an independent model tester of the clients.

**How it showed.** A device's history said that it had set `1`, although it had set `1~e1dfdd0e`.

**Cause.** A slice has the id without its suffix, which history printed.

**Fix.** History adds the suffix if the item has it on that board, or arrived there after the item that still has the id. A create keeps the id that its client sent. After the first item has left the board, both are listed without a suffix, like any items that have had one id.

**Test.** `device_history_names_other_item`.

**Cost.** One look-up for each listed operation. Not measured.
