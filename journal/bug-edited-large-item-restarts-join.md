# K48: A join never ended in short windows if its large item was edited between them

**Found by** an independent model tester of replication.

**How it showed.** A board of 100 kB was still joining after 30 windows of 60 kB.

**Cause.** A frame resumes by the hash of its bytes, and the frame of a large item had the item's present state.

**Fix.** A sender keeps the large pieces that it has lately begun to send, up to 64 MiB. If the receiver's partial frame is one of them, it sends that piece again at its old cut, and the joiner replays the later slices.
The pieces are in memory, so the frame starts again if the item changed and the sender has restarted or is another device.

**Test.** The case `join_large_item_never_resumes`. `large_item_restarts_with_sender` is expected to fail.

**Cost.** That memory, for the items that have changed since. Not measured.
