# The memory of a catch-up

> A plan reserves its entries' length before it reads them. What does not fit is sent as steps that read the log in batches.

## Problem

A plan copied its whole backlog, and then shortened the response: 7.0 GB for eight tablets that lacked the same 500 MB. A shortened response
was also steps without a dictionary, at about three times the bytes of a state transfer, and needed another plan for its rest.

## Options

| option | verdict |
|---|---|
| Shorten the response before its bodies are read | Not built. Trimmed history can end only at a known cut, relay data has no stamps of the entries that it skips, and each part reads the index of the whole backlog again. |
| Entries that refer to the shared history's bodies | Not built. They keep evicted segments alive, and help neither a relay nor a backlog above 448 MiB. |
| **Keep 40 bytes for each entry, and read the bodies in batches** | Built. One response has the whole backlog, and the shortening is deleted. |

- **Eviction.** A batch is read long after its plan. The store's removal count would end a tablet's response at every eviction, so each entry's length on the scope is compared instead.
  A missing or shorter entry ends the response before it.
- **A transfer waits** instead of becoming steps, if only responses of the last 10 s hold its memory. The longest catch-ups are planned first, so all planners need their most at once.
  Older reservations belong to stalled links, and nothing waits for those.
- **An archive's relay data** is always read in batches above 512 KiB, through a weak reference to the shared bodies.
- **Frames** that are encoded ahead now release their reservation as the link takes them.

- **Coalescing** kept every parsed operation of a board, at 1.2 kB each, which no limit counted. It now keeps each one's key and bytes, and parses it again. The first parse
  also builds the dictionary, which had its own pass. So the number of parses is the same, and the slices are grouped by board once. That gain in CPU time was not measured by itself.

## Results

One run each, of builds without link-time optimization on a loaded machine. The figures before are the review's.

| | before | after |
|---|--:|--:|
| An archive's peak for eight tablets that lack 500 MB, MB | 7,000 | 226 |
| A relay's peak for one catch-up of 400 MB, MB | 1,290 | under 640 |

Forty `uneven` tablets without relay data got 40 transfers before and after, with a median of 651 and 633 kB. The archive's peak was 1,868 and 1,724 MB.
The later build also has a cheaper encoder, so neither difference is this change's own.

**Cost.** A response in batches reads its bodies from the log a second time, unless the shared history has them. Not measured.

## Left

- Ten times those sizes were not run, and neither were 200 tablets. Their target of 2 GB is probably still missed: burst-memory.md attributes only a fifth of the peak to the planners.
- A response still keeps its headers, and reads the index of its whole span. That is about 80 bytes for each entry, outside the limit.
- The limit counts a transfer's entries, and not its difference and its models.
