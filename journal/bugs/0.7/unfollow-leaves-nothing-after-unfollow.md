# `unfollow --leave` left nothing after a plain `unfollow`

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** The command succeeded, and every board stayed.

**Cause.** It left only the boards that it removed from the followed assignments.

**Fix.** For a board that is not followed, it leaves that board and those of its shown assignment.

**Test.** `answers/unfollow_leaves_nothing_after_unfollow`.

**Cost.** None.
