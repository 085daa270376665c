# Barriers

> An archive names concurrent entries once, in an entry without slices. Later commits name only that entry. **It was undone,** because a refill then needs each barrier's one other holder. It is in b8de7e53.

## Problem

A commit depends on the maximal entries that its author has shown. After N tablets had drawn from one supply offline and had caught up, the next draw of each had N
dependencies: 930 B in every log at N = 100, and 3,631 B at 400. So N edits cost N² dots. No entry followed them all, so no choice of heads could help.

## Options

| option | verdict |
|---|---|
| Name an archive's instant in place of dots | Every walk, custody check and history query would need a second kind of dependency, and each device the cut of each instant. Not built. |
| Name a set of dependencies by its hash | Tablets catch up to different cuts, so few share a set, and the sets need their own transfer. Not built. |
| Each tablet writes an empty entry before its edit | It moves the same N² dots into other entries. |
| A tablet or a gateway writes barriers for those that it serves | Its entry follows the unarchived entries of all its boards, so every dependent would have to keep and wait for those. One writer for each board avoids that, but breaks the naming of cuts by counts. Not built. |
| **An archive writes a barrier** | Built. All that it follows is archived, so no tablet stores more. It is an ordinary entry, so formats, walks, custody and write-offs are unchanged. |

## Rules

- An archive writes a barrier when it has over 12 dependencies. A repair has the same effect, so a busy archive writes few. Each head of the fleet is so named once.
- A response on a tablet's boards has the barriers that lead the archive's unarchived entries. The first tablet so keeps the second copy, and no tablet that caught up later lacks one.
- Above 12 heads, a response names the **earliest** barrier that leaves at most 12. With the latest, an edit would wait at a crew mate that has its whole causal past and has only missed later
  uploads on other boards.
- A tablet that gets a barrier whole applies the same rule to its own dependencies.
- On a live link, pushes bring no heads. After 12 concurrent pushes the archive announces, so the tablet has at most 24.
- A joiner takes the holder's dependencies in place of over 12 heads, if they are under half as many. That threshold was 128.

The first version summarized only responses that had entries. A tablet that had got all draws from a relay kept 59 dependencies of 60 after its next meeting. Now a response without
entries has heads too, if the requester has over 12 dependencies.

## Cost

- About 10 B in the archives' logs for each concurrent head, and as much in the log of the tablet that keeps the second copy.
- An edit behind a barrier also follows what the archive had on other boards when it wrote that barrier. A device that has the edit's true past only from the authors then waits for an archive's cut. So does
  a refilling archive, for each entry in the barrier's past. Repairs, and catch-ups with over 128 heads, already had both effects.

## Why it was undone

An independent test restored the only archive while the gateway with a barrier's second copy was away. Every user's transaction had survived, but the archive missed the barrier, and held back each edit
behind it. A write-off then showed those edits without their past. A repair has the same weakness, but only after a conflict. With barriers nearly every edit has it, and the barriers form a chain with a holder for each.
The old bug costs only bytes.

The sections above describe b8de7e53. Options for a next attempt, none built:

- Each tablet that names a barrier keeps it, and the barriers that it follows. That is 10 B for each head of the fleet on every tablet.
- An archive names a barrier only once a second archive stores it. A fleet with one archive then keeps the vectors.

## Left

Concurrent entries that no archive has yet are still named one by one: 9 B each in a log, and about 1 B on an uplink. Without a common device that is partly inherent. A tablet can have shown any subset
of N concurrent entries. If its edit is to wait for exactly those, it must tell 2^N subsets apart.
