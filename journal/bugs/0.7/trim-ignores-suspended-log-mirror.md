# An archive trimmed its mirror although its log mirror lacked the entries

**Found by** a reading of the code, and then shown on real nodes.

**Showed as** a count of 40 instead of 30. An archive with 4 MiB free had 18 MB of own commits, which a tablet stored. After the loss of its database, or one flipped byte in an entry, the last commit was hidden.
The tablet still had the entries, so a meeting with it could return them.

**Cause.** `trim_mirror` took a successful `sync_entries` for a complete copy, but that succeeds also when it leaves entries out for lack of space. Nothing had then read the dropped entries from the database either.
By reading, a store in memory could thus drop the only intact local copy.

**Fix.** If the log mirror lacks an own entry, the mirror is trimmed only on a full disk, only beside a database on that disk, and only after those entries have been read intact. A maintenance repairs the damage that this finds.

Never trimming was rejected on paper: a full archive would refuse the fleet's uploads, which may have one copy, to keep a third copy of entries that another device has pinned.
The log mirror's segments yield for the same reason.

**Test.** `safety/mirror_trim_drops_second_copy`.

**Cost.** An archive that is low on space keeps a longer mirror. A trim on a full disk reads the own entries that the log mirror lacks.
