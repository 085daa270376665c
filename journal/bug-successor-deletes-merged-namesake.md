# The successor of a task of 0.3.0 deleted its merged namesake

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks with one id moved concurrently to one board, and a later, concurrent move took one to the board that the other had left. The other was then on no board.

**Cause.** The succession deletes the old key, which both tasks share. An archive separated only a result that some board showed. A client's delete of one task had the same effect.

**Fix.** An archive also separates the tasks of a deleted key: each returns to the board of its last move, unless a delete on its own path may have meant it.

**Test.** `successor_deletes_merged_namesake`, and `tests/items/separations.rs`.

**Cost.** Not measured.
