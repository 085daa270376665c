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

## Left

- Damage inside a full segment is found only by a recovery, which then has lost two files.
- The copy [can fill an upgraded archive's disk](../bugs/0.7/log-mirror-fills-disk.md).
