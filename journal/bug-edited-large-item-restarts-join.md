# K48: A join never ended in short windows if its large item was edited between them

**Found by** an independent model tester of replication.

**How it showed.** A board of 100 kB was still joining after 30 windows of 60 kB.

**Cause.** A frame resumes by the hash of its bytes, and the frame of a large item had the item's present state.

**Fix.** A sender keeps the large pieces that it has lately begun to send, up to 64 MiB. If the receiver's partial frame is one of them, it sends that piece again at its old cut, and the joiner replays the later slices.
For a peer that announces a partial frame, the sender also writes the piece to its store, so it outlasts a restart. The receiver keeps one partial frame per peer, so the join ends at any sender that it meets again.

**Test.** The cases `join_large_item_never_resumes` and `large_item_restarts_with_sender`, and `an_edited_large_item_arrives_from_two_senders_that_restart_between_windows`.

**Cost.** That memory, for the items that have changed since, and one piece on disk for each peer with a partial frame. Not measured.
