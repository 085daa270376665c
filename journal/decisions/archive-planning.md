# Planning 500 catch-ups at once

> Recent history in memory, for 500 catch-ups at once.

## Problem

With 500 simultaneous sessions on 8 cores, the slowest 1% of catch-ups took 65 s, of which 55 s passed before the
first step. Each plan read all 600,000 entries of the 48 hours from the log to deliver 4% of them, since a step's cut
needs every stamp and its heads need every dependency.

The roofline: the p99 catch-up is 268 kB, or 14.8 s with its two round trips. Each 16 ms of CPU per session adds
1 s to the wait of the last one.

## Options

| option | verdict |
|---|---|
| An index by board on disk | Not built. It changes the store's format, and gives neither stamps nor dependencies of the other entries. |
| Encode each response just in time, so that all start at once | Not built. The plans and models of 500 sessions do not fit in 2 GB. |
| **Keep recent history in memory, in columns by writer** | Built. 48 hours take about 150 MB. |

Tablets use the same columns, but read only their scope into them and share nothing. An archive starts sharing at its
second long catch-up, which pays for reading everything.

## Versions

CPU of the archive for 100 sessions. One run each, at a load average of 85 to 150, which inflates it.

| version | build | s |
|---|---|--:|
| b39402b | release; quick | 69; 75 |
| Shared history, heads reduced with a work list | quick | 110 |
| Heads reduced in sweeps over the writers (dd65702), with shares of repairs | quick | 51 |
| With net differences and the codec's changes (cfb7df2) | release | 36 |

- **The first version was slower than the log.** The work list visited a writer once for each raised maximum, with a
  binary search each time: 31% of the profile.
- **A history that did not fit** was first dropped altogether. A 4,000-tablet run fell back to the log at 960,000 entries,
  and spent 45% of the archive's CPU there. The limit went from 256 to 448 MiB, and now only the writers that do not
  fit are read from the log. That gain was not measured here.
- **A session waited for the writer** after each delivery, also for a receipt or a baseline in the middle of a
  response. It now goes on sending. This was not measured by itself.
- **A queued session sent nothing.** On a loaded machine the last first step came after 98.5 s, against a timeout of
  100 s. Queued sessions now send keep-alives.

## Results

`benchmark archive-load`, 500 sessions, one run each at a load average of about 10. The tablets and proxies ran on 17
cores that included the archive's 8.

| | b39402b | a93fadc |
|---|--:|--:|
| CPU, s | 420 | 120 |
| Peak memory, MB | 1,443 | 1,407 |
| Share of the link: least, p1 | 60%, 67% | 99.1%, 99.2% |
| First step: p50, p99, s | 25.5, 55.2 | 9.5, 17.1 |
| Whole meeting: p50, p99, s | 33.2, 65.3 | 16.8, 28.1 |
| Extra after a kill: p50, p99, most, kB | 77, 857, 945 | 20, 63, 87 |

## Left

The p99 is still 13 s above the roofline, at 240 ms of CPU per session. In a profile of 8225ffa, encoding takes 51%,
coalescing 15%, the dictionary 8%, selecting the entries 6% and the heads 3%. Peak memory was not measured with a full
history, which would add about 300 MB.

## Memory per session, in 0.4

`season/archive_load` (400 tablets, 720,000 writers) measured 29 MB for each further session, against a limit of 10.

**The wrong guess** was that the catch-up took this memory. Twelve sessions peaked at 214 MB without relay data, and at 461 MB with it.
A response of relay data has about 50,000 entries. By heaptrack, it held 8.6 MB of bodies, 2 MB of handles and 9 MB of the codec's
models for the 40 s in which the link carried its 0.8 MB.

Twelve metered sessions on loopback, from an idle 62 MB. One run each with relay data and three without. All figures of this section are from
builds without LTO at a load average of 100 to 180, so times are inflated and hardly comparable.

| version | peak with relay data, MB | without, MB |
|---|--:|--:|
| Before | 461 | 216 to 228 |
| The history stores trimmed bodies, and selected entries refer to them | 361 | 196 to 210 |
| An archive encodes up to 1 MiB of relay data for an uplink at once, and frees the models | 259 | not affected |

- **Shared bodies** lowered page faults without relay data from 5,100 to 4,100 per session. CPU time stayed within the noise: 312 to 361 ms
  before, and 305 to 369 ms after. An entry with a slice outside the scope is still copied.
- **Encoding at once** leaves models only on the compute threads. The response keeps its share of `max_planned_bytes` until it is
  written, so the links still limit how much CPU time relay data takes from catch-ups. It costs a pause of about 1 s before the first frame of
  relay data, and that CPU time is wasted if the meeting is cut. Tablets do not do it, to save their batteries. A response above 1 MiB keeps its
  models until its last MiB.
- **Entries count as sent when they are written**, no longer when they are encoded. A cut meeting would otherwise report the whole response.

`benchmark archive-load`, one run each:

| | before | shared bodies | both |
|---|--:|--:|--:|
| 400 tablets, 720,000 writers, 12 sessions: peak, MB | 477 | | 255 |
| The same with 4 sessions | | | 198 |
| 4,000 tablets, no restarts, 48 sessions: peak from an idle 234 MB | | 1,669 | 1,090 |

That is 7.1 MB per further session, most of it because 12 sessions use more compute threads than 4. Without relay data, the 4,000-tablet fleet
peaks at 588 MB with 16 sessions and at 731 MB with 48, which is 4.5 MB for each. The target of 1.5 MB is missed.

| option | verdict |
|---|---|
| A lower `max_planned_bytes` | Not built. One slow courier would then hold up all other relay data. |
| The dictionary built board by board, with two sets instead of the map of writes | Slower, and reverted by "Restore the dictionary's order of construction". In one profile each, construction went from 10.5% to 13.0% of the archive's CPU time, and lookups from 4.2% to 5.4%. |
| Reading only an operation's header for its wall time | Kept. From 3.9% to 1.9% in the same profiles. |
| Each board's difference in an allocation of its exact length | Kept. Not measured by itself. |

Of a catch-up's CPU time, encoding takes 37%, coalescing 16%, the dictionary 10% and selecting 7%. No function has more than 4% by itself. Work for
tablets with the same boards is not shared. After the sessions end, glibc's arenas keep about nine tenths of the peak.
