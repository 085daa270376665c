# Names and closings of boards

> Labels that keep their dots, and joins that say whether to keep a closed board.

## Problem

A device cached one name for each board, without its origin. Release 0.5.0 added stamps in a cache, a set of confirmed boards, first names and
three kinds of delivery, and four cases still ended with a written-off name or closing. Whether a tablet left a closed board depended on a comparison of two
clocks, which two more cases broke.

## Options

| Option | Verdict |
|---|---|
| Keep the latest name with its dot | The review's model refutes it: after a write-off, the name before it is unknown. |
| Ask an archive after each write-off | This was 0.5.0. A restored archive has learned its names from tablets. |
| **The first name and a set of updates with dots, merged by union** | Chosen. All four cases passed at the first run. |

A label keeps the 8 greatest renames and the 8 greatest closings or reopenings, which bounds a frame. A shown board takes its name from its slot or
else the first name, so that holders with equal transactions agree. Since labels merge, a join by name just stores the peer's and resolves
again. That removed the side channel from sessions to the node, and needs at most two sessions instead of four.

## What the model lacked

- **State transfers and old stores have no dots.** Such an update is kept without one, and each peer is asked for it. A new write-off drops it
  unless a board proves it. Sending labels with each transfer would have been exact, but old stores need this path anyway.
- **A reissue** reaches only devices that relay it. So an update counts again once its reissue's dot is archived.
- My first upgrade dropped all updates without a dot if the fleet had any write-off. The fixture of 0.5.0 then listed a board differently
  than that release had. They now stay until a complete archive answers.
- Ranking old names below all others, as the review proposed, would let a peer's outdated rename replace a later name of 0.4.0. Such a name yields only to
  an archive or a holder.

## Closed boards

No message orders a join and a concurrent closing, so the join states what it wants in `keep_closed`. The default keeps a board that the tablet knew to
be closed, until a later reopening. The price: a tablet that joins without knowing of a closing, and first gets an open copy, leaves the board, where 0.5.0 with right clocks kept it.
Since 0.7.0 [the default dates the join](../bugs/0.7/default-join-leaves-closed-board.md).

No cost was measured. A name grows by 3 bytes before compression, and an update takes about 25 bytes and its name.
