# Planning 500 catch-ups at once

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
