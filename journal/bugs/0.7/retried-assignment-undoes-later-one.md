# A retried `assignment set` undoes a later reassignment

**Found by** an independent tester, on real nodes.

**How it showed.** A dispatcher's disk was restored to before an earlier change, and its client repeated a request. Both commits counted, so every follower rejoined a board that dispatch had removed since.

**Cause.** A replacement writes its differences from the shown assignment. Those differed between the two commits, so the comparison of copies took the second for a reused `request_id`.

**Fix.** A replacement with a `request_id` also writes a hash of the requested boards, and the comparison reads only that. Writing every board instead would have changed how concurrent
changes merge, and the removals would still have differed.

**Test.** `safety/retried_assignment_overwrites_later_one`.

**Cost.** One field of about 20 bytes before compression in such an entry. Not measured.
