# The repairs of a long upload

> A repair is coded against its task's earlier keys and field versions. That saves 8 to 31% of the heaviest uploads' repairs, and 0.1 to 1.5% of their catch-up.

## Problem

`codec_accounts` repaired an upload once, at its end. A real archive repairs at each flush, which is about every 12 kB of the upload. A trace of real nodes showed the difference:

| repairs on seed 7, kB | repaired once | real nodes at 20,000 B/s |
|---|--:|--:|
| `reference`, 2,863 own transactions | 15.0 | 21.5 |
| `uneven`, 1,534 | 21.8 | 27.8 |
| Heavy `open` (`--tablets 1000 --transactions-per-day 300`), 7,751 | 98.0 | 158.3 |

`codec_accounts` now repairs after every 512 entries. The `reference` tablet then has 1,993 coded repair operations for 1,261 tasks. 475 repair a task again, and 257 are a copy on a board
outside the location map. Each named its keys and field stamps anew, since the models learned only from the upload.

## Options

| option | verdict |
|---|---|
| The archive stores the upload, and shows it at its end, as it does for another archive's | Not built. Its bound is the first column above. It would hide a heavy upload for 18 s, and a crew's edit behind another's bulk. The archive would apply it while the link idles. |
| No repairs while an upload is open | Rejected in [burst-repairs](burst-repairs.md): each view must have all repairs. |
| **A model for the repairs of referenced tasks** | Built. It changes no session logic, and only streams with checksums use it. |

A repair has a flag for each key and each version of a field that the upload or an earlier repair had. The key of the create is a candidate too. The fields are one list, with flags for a value and an address.

## Gain by itself

| repairs in `codec_accounts`, seed 7, which was used for tuning | before | after |
|---|--:|--:|
| `reference` | 22,358 | 15,534 |
| `uneven` | 24,646 | 21,644 |
| Heavy `open` | 147,407 | 108,360 |

Real nodes, `fleet benchmark catch-up --slowest --unshaped --no-relay`, one run each, on a loaded machine. The number of flushes varies between runs, and the later build has other commits too.

| slowest tablet | seed | repairs before | after | all bytes before | after |
|---|--:|--:|--:|--:|--:|
| `reference` | 2029 | 16,868 | 13,320 | 256,815 | 253,221 |
| `reference`, 1.5 restarts a day | 7319 | 19,753 | 14,588 | 343,788 | 338,552 |
| `open` | 2029 | 26,362 | 20,977 | 844,139 | 838,795 |
| `uneven` | 2029 | 21,407 | 19,716 | 1,242,749 | 1,241,186 |
| Heavy `open`, tablet 00515 | 7 | 132,345 | 105,054 | 2,598,395 | 2,571,144 |

The medians of the eight tablets fell by at most 0.5%. The CPU time was not measured.

Of the remaining 15.5 kB on `reference`, 8.7 kB are keys and field stamps, 4.1 kB name the tasks and their boards, and 1.3 kB are values.
Implying the copies outside the map, and coding an entry's boards in order, would save an estimated 1.5 kB. Neither is built.

## Shares as references

An archive that has other sessions, and no second archive, hands a long upload's repairs over in shares. Their receipts archive them, so the difference repeats their keys and fields.

Commit `cadc8385` adds the stored shares to the transfer's references. With shares forced, in one run each, that took the heavy tablet 00515 from 2,646,319 to 2,603,493 bytes, and the median of eight from 2,533,504 to 2,523,696.

It is not in the release. It does nothing for a tablet that is alone, and its effect on a burst's CPU time was not measured. Its test fails, since that meeting takes the same bytes with and without it. Probably no receipt arrives before the plan there.
