# Bounds that resume

> A device downloads every row of the stamp bounds before the entries that they bound, in buckets that it caches.

## Problem

Rows could not resume, so a session began with 128 and a floor for the rest. After an interrupted meeting that floor dated every moved task.
A second floor for unmoved tasks [fixed one case](../bugs/0.7/unmoved-tasks-fill-bounds.md), and left two: a task that had returned, and many fast writes on moved tasks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Rows only for tasks with concurrent operations | An unarchived move can be concurrent with any archived write, so the tasks that have moved since still need the floor. |
| A floor for each board | It dates all moved tasks once the fast clock writes on a board that the tablet does not store. |
| A Bloom filter | A false positive is a false date, and a true one still needs its exact stamp. |
| All rows in the first message | A window that is shorter than the rows stalls until their dates have passed. |
| Resume by the dots of the rows | Versions of earlier releases have none, and a reissue brings a version whose dot is in an old cut. |
| **Digests of hash ranges, whose buckets the receiver requests and caches** | Chosen. Only a digest decides whether a bucket is reused, so the cache needs no invariant. |

- The first inventory waits too. It makes entries archived, which the receiver could then trim and pass on without bounds.
- A receiver whose bounds already hold for the offered cut requests nothing.
- Later statements of a session are whole changes, as before.
- An archive keeps 4,096 rows, and 65,536 only while more than that are ahead of its clock, since each statement reads all.

## Left

| Limit | Why |
|---|---|
| Rows change faster than a tablet's windows carry them | Exact bounds would stall its boards without end. After four downloads without a gain, it takes the floor in four meetings. |
| Over 65,536 tasks have a false date | Memory. The floor and the repaired cut apply, as they did above 4,096. |
| Over 128 tasks have a date that is ahead of the tablet's clock, but not of the archive's | The tablet's clock may be the slow one. Then the rows would be all recent writes of the fleet. |

## Cost

With at most 128 such tasks, nothing changes but one byte less in a statement with rows. Above that, each meeting has up to 2 KiB of digests and one more round trip in each direction, and
catch-ups wait for the missing buckets: 8 B for a task, and its stamp and registers unless another in the bucket has the same. Before, each complete meeting repeated up to 4,096 rows.
Alerts wait behind about 1,024 rows at most. Times were not measured.
