# K85: a board that was created during an export had no name in it

**Found by** an independent model tester of the clients.

**How it showed.** Its rows had only a `board_id`.

**Cause.** Names were read before the snapshot.

**Fix.** `POST /v1/read` with `include_properties` gives them from the same view.

**Test.** `export_omits_board_name`.

**Cost.** Not measured.
