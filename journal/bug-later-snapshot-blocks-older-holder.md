# A later snapshot of one board kept out a relay's complete, older set

**Found by** an independent model tester of the fixes of joins.

**How it showed.** A stale tablet had a visitor's snapshot of one of its two boards. A holder of both, at an earlier cut, had not reached it through a relay after 30 daily round trips.

**Cause.** Older snapshots displaced newer ones only if they came from an archive or from a device that shows the boards. The relay also carried only the board that the tablet lacked.

**Fix.** A device without news of an archive for four days is *partitioned*. Such a relay also carries the other boards of a request for snapshots, from local links and in spare room.
Such a tablet asks a relay again for the boards that are ahead of its other snapshots, and takes older ones if they complete a set.

With news of an archive nothing changes: later snapshots are then on their way, and a small relay needs its room for them.

**Test.** `later_snapshot_blocks_older_holder`. Of 139 random histories on real nodes, one delivers more and none less.

**Cost.** A partitioned tablet with snapshots of different cuts can download the later ones again in each meeting on a local link. Not measured.
