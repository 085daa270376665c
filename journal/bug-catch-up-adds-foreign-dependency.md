# A catch-up made a tablet's next edit wait for a transaction on a board that it never stored

**Found by** an independent model tester of the core.

**How it showed.** A crew mate showed all that the author had shown, and still held the edit back. It was one transaction behind on another board.

**Cause.** A sender answered with its own dependencies whenever they were fewer than the exact heads. Those follow all of the sender's boards.

**Fix.** Up to 128 heads are exact, as those of a snapshot already were. Above that the sender's dependencies still stand in, since an edit must not carry a vector. The heads of a transfer that several tablets share follow the boards of all of them.

**Test.** The case `catch_up_adds_foreign_dependency`.

**Cost.** The first edit after a catch-up can have up to 128 dependencies. Not measured.
