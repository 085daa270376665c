# What 120 days of history cost

> Returning tasks, heads and gateways after 120 days of history.

## Problem

The figures of writer-table.md had a season's writers, but three days of history. With both, and tablets that had run for longer than retention, a
catch-up took 1.55 to 1.59 times the bytes of day 3, a gateway seemed to send four times the archive's bytes, and nobody had measured a start.

Unless stated, figures are single runs on seed 1003 with tablets 00000, 00052 and 00104. "Codec" figures are the mean of those three from `codec_accounts`
on 200 tablets, and the others come from `fleet benchmark` on 4,000. The load average was 50 to 180, so I compare bytes and CPU time only.

## Where a catch-up's bytes go

Tablet 00000 took 192 kB on day 3 and 267 kB on day 120, for 22,335 and 22,620 transactions.

| cause | day 3 | day 120 |
|---|--:|--:|
| The cut: 3 kB of counts, and 12,000 restarts at 4.0 B | 51 | 51 |
| The upload | 4 | 33 |
| The difference and the rest | 137 | 183 |

| column of the difference, codec, kB | day 3 | day 30 | day 120 | day 120 now |
|---|--:|--:|--:|--:|
| Stamps of fields | 22.0 | 31.8 | 37.9 | 30.7 |
| Values of tasks that arrive | 22.2 | 30.8 | 38.3 | 36.2 |
| Ids, births and create stamps | 14.0 | 20.8 | 21.9 | 7.4 |
| Boards and ranks that name slots | 6.3 | 7.1 | 7.4 | 13.5 |
| The rest | 43.9 | 44.2 | 44.7 | 44.9 |
| **Difference** | 108.4 | 134.7 | 150.2 | **132.7** |

On day 3 most tasks still have the fields and the one stamp of their import. On day 120 each field has a stamp of its own, and most tasks have gained a note.
That is more content, which every engine must send.

## What each change gains by itself

| change | before | after |
|---|---|---|
| Priming skips forwarding records, which have no values and used up its credit. Codec, days 3, 30 and 120. | 108.4, 134.7, 150.2 kB | 108.4, 134.0, 148.0 kB |
| A task that returns is named by the receiver's forwarding record, and inherits its stamps. On day 120 that is 60% of the arrivals. | 108.4, 134.0, 148.0 kB | 108.1, 125.4, 132.7 kB |
| A joiner depends on the holder's dependencies. The upload of a tablet that had replaced its boards by snapshots: | 33 kB | 5 kB |
| The sender replaces a requester's old heads. Dependencies after eight single joins, in a test: | 320 by construction | 1 |
| A set is always compared with the largest one in the table. One set in the first meeting of two current tablets, on day 120 before and day 12 after: | 104 kB | 10 kB |
| Only writers that the reference lacks travel in parts. Above 16,384 changed writers, a cut had named each again. Tablet 00000 among 40,000: | 351 kB | 169 kB |
| A gateway downloads the retained history of a board that it joins. A staler tablet, in a test: | snapshots of all boards | under 2 kB |

The second change costs the sender one more pass over the scope's slots, which I estimate from a profile at 25 ms on day 120. A record on the task's own board does not
help: the arrival has overwritten the sender's copy, so the sender cannot prove what the receiver has.

Two changes were not measured by themselves. Loading no longer parses each slot, which was about 12% of a start's profile. Converting a set to the next writer table no
longer hashes rows, where conversions were 20% of a loaded archive's profile.

Tablet 00000 now takes 221 kB on day 120 ([results](release-0.5-results.md#a-whole-season)). Other work on the codec lies between that figure and the first.

## Heads that grew with the season

The upload of 33 kB was one entry with thousands of dependencies. A board's heads have a dot for each run of its authors, up to a limit, and a joiner took the union
over 365 boards. The archive reduces heads only by the entries above the requester's cut, which name none of the old ones. So they stayed until the tablet's next
commit, which then went whole to every relay. A gateway never commits: on day 120 each of its requests had 14.5 kB of heads, and each response as many.

| option | verdict |
|---|---|
| Keep only each device's last writer | Wrong after a restore: the new run does not follow the end of the old one, and the ids do not show that. |
| Drop heads that are past retention | A tablet that has been offline for longer would show the entry before its causes. |
| An entry of the archive at each checkpoint, as an anchor | It does not help joins from a gateway, and has the fleet's frontier as its dependencies. |
| **The holder's pending dependencies, if they are far fewer and the joiner shows them** | Built, for joins and for later catch-ups. Small joins keep exact heads. |

## Wrong guesses

- **"The gateway sends snapshots."** The factor of four came from `--unshaped`: relay data arrives at full speed while the tablet applies its catch-up, and counts as
  bytes until current. One pair of directories gave 1.17 and then 6.9. The 1.17 was the previous tablet's upload, which the gateway had not yet passed on, and
  so had to send whole. The benchmark now uses the shaped link, and the gateway meets the archive between tablets. The case of snapshots exists, but needed a test of its own.
- **"The 117 kB are back."** After the fix of the set table, that meeting took 117 kB again, by coincidence: 90 kB of it were relay data, which a change of the
  neighborhood's requests had probably added meanwhile. The benchmark now lists the relayed entries.
- **"A start takes 143 ms and 44 MB."** With 120 days of history it took 2.4 s and 144 MB, most of the time in checking every task for conflicts.
- **"A join's models forget too much."** They are replaced at 32 MiB. With 150 MiB, tablet 00000's boards take 6.58 MB instead of 7.37 MB, which is 12.3 B per departure
  instead of 14.4, and still above 10. I kept the limit.

## What remains

Three quarters of a tablet's slots on day 120 are forwarding records, of about 130 bytes each, and they do not expire (move-rules.md). They are most of its memory, of its
start and of a join. A gateway has them too: at 150 kB a board, three quarters of the default budget hold about 1,300 boards of that age, which I did not test. I did not build these:

| option | why not |
|---|---|
| Load a board's records on first use | Each catch-up reads all of them, so only the figure at the start would improve. |
| One buffer for a board's slots | By the sizes of the headers, 16 of 126 MB. It keeps replaced slots alive. |
| Send only slots with late stamps to a stale tablet | A late entry can have an old stamp, so each board would need a hash and a fallback. |

## Ten times the fleet

A scenario of 40,000 tablets needs 17 GB (larger-fleets.md), and its tablets are other ones, with other uploads. `--fleet-copies 9` instead adds 36,000 devices whose entries
are empty, with the counts of the originals. The tablets and their transactions stay the same, so the ratio is that of the cuts alone. It leaves out that ids of other
incidents' boards and tasks would be three bits longer.
