# A second copy of an archive's log

> An archive appends its entries to segments outside the database: before a client's commit, or in idle time once 16,384 are missing.

## Problem

One lost file [hid an archive's acknowledged commits](../bugs/0.7/archive-without-database-hides-commit.md). No bounded copy has their past. [An earlier attempt](recovery-limits.md#an-archives-received-entries) put the whole log in the mirror, which each start after a kill reads into memory.

## Options

| option | result |
|---|---|
| A board mirror, as on a tablet | Rejected on paper. Each flush would compare and write the changed slots, on the path of every upload. |
| Append each entry with the flush that stores it | Rejected on paper. It adds work to a burst of uploads, although only commits need the copy. |
| Append only before a commit | Rejected on paper. The first commit after a quiet day would copy 300,000 entries. |
| Append after the commit, before its acknowledgement | Rejected on paper. On a full disk the only true answer would be `outcome_unknown`. |
| **Append before a commit, and in idle time** | Chosen. A commit that does not fit is refused, and has no effect. |

Each full segment has a file with its dots, so a start reads nothing, and the first commit reads those files and one segment. A segment whose length differs from that list is read instead.

## Cost

- Disk: each entry once more, with its framing. For 30,000 entries with 200 letters each, that was 7,727,808 bytes beside a database of 6,914,048. After an upgrade or a restore, the archive writes all of that in idle time, and a commit meanwhile waits for the rest.
- One more sync for a commit that follows newly received or newly archived entries. In one run of a development build on a busy machine, a commit took 71 ms with 10,000 entries missing, 20 and 39 ms with none,
  and 123 ms as the first after a kill. The copy of a larger log was not measured.

## A disk without space for two copies

The first version [filled an upgraded archive's disk](../bugs/0.7/log-mirror-fills-disk.md). Such an archive can only refuse commits, or accept them with one copy of their past, as 0.6.0 did.

| option | result |
|---|---|
| Remove the whole copy at any write that lacks space (0f7c7d56) | Undone. One failed write on an empty disk gave up the copy, a lifted file size limit did not bring it back, and it removed the only intact copy of an entry. |
| Estimate the copy's size, and start only if all fits | Dropped. Each append needs its own check anyway, and a part of the copy still repairs damaged runs. |
| Verify the whole database before a removal | Rejected on paper. The writer would read all of a large log to free 4 MiB. |
| A margin that holds the largest attachment | Rejected on paper. A burst of attachments exceeds any margin, so an attachment asks the writer for the bytes that it lacks. |
| **Grow and shrink by segments, only on a measurement** | Chosen. A segment goes only after its own entries have been read from the database. A failed write counts only if `statvfs`, or an allocation that fails with `EDQUOT`, confirms it. |

The margin is at most the copy's own length, and a database below 1 MiB is exempt, so another program that fills the disk does not cost a small archive its copy.
After a failed write, the copy does not take back the freed bytes until more are free. Otherwise an upload above the margin could fail at each meeting.

A wrong guess: the first probe of a quota left out the reserve that the failure had released. The copy took that space, and the next upload failed.

## A rebuild

[A rebuild lacked the log mirror's space](../bugs/0.7/log-mirror-keeps-rebuild-space.md).

| option | result |
|---|---|
| Remove a segment once the new store has committed its entries | Rejected on paper. An interrupted rebuild deletes the new store, and with it an entry that `salvage/` lacks. |
| Build in memory first, which gives the exact size | Rejected on paper. The archives that need the space most exceed the memory limit. |
| Delete `salvage/` if the log mirror has all its entries | Rejected on paper. It also has the request ids and the loss marker, and is what an operator can examine. |
| **After a failed attempt, remove the segments whose entries are all intact in `salvage/`** | Chosen. That directory is a source of each repeated rebuild, and is renamed only after one has ended. |

## Left

- Damage inside a full segment is found only by a recovery, which then has lost two files.
- A user's quota does not show in the free space. It is found by a failed write of the writer, so one meeting can fail, and an attachment alone takes no space from the copy.
- A segment with an entry that the database lacks is never removed.
