# A recovery evicted the alerts of the tablet's own boards

**Found by** the review of 0.6.0, in its tests of clients.

**How it showed.** After the loss of its database, a tablet whose mirror had over 4,096 alerts no longer listed the only alert of a joining board.

**Cause.** The mirror keeps evicted alerts. A recovery merged and evicted them before it restored the replica set, so every alert counted as relayed.

**Fix.** A recovery only inserts. The next maintenance or the next alert evicts, with the restored replica set.

**Test.** `safety/recovery_evicts_alert_of_joining_board`.

**Cost.** The log exceeds its limit by the mirror's evicted alerts until then. Not measured.
