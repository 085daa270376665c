# Resuming a coalesced step

> Resuming a coalesced step from stored bytes. **Superseded** by state-transfer.

## Problem

A coalesced step is valid only whole, and since net-differences.md it is usually the whole catch-up. A cut link lost all
of it, and the tablet then asked for every entry, which is 36% more for the union of a reference crew.

## Options

| option | verdict |
|---|---|
| Smaller steps after a loss | Not built. Each step costs a 3 kB cut, and a value is dropped only if it is overwritten within its step. |
| Encode the remaining boards again, up to the same cut | Not built. The tablet must store partial differences, the models start untrained, and one item's slots span boards. |
| Encode the same bytes again and skip a prefix | Impossible. The dictionary depends on the archive's boards when it planned. |
| **The archive stores the frames; the tablet keeps its decoder** | Built. It needs no change to the codec. |

The stored response is one value per peer, written while the first frames leave, and removed when the peer confirms a
last step. If that confirmation is lost, it stays until the peer's next coalesced catch-up. The tablet's decoder holds the
boards of the time of the request, so local commits in between do no harm. A resumed response reaches an old cut, so an
ordinary request follows. That costs a round trip, and 3.5 kB for an inventory.

A window can be shorter than one 8 KiB frame. So a tablet gives a response up after three sessions without a frame, and
coalescing after two responses.

The baseline was stored when the last step was written, so a crash could lose one that the tablet had, at 20 kB and a round
trip. It is now stored when the response is planned.

## Results

Bytes of the interrupted and the second meeting, less those of an undisturbed one, when the archive is killed after a
third of all bytes. One run each, at a load average of 80 to 150.

| version | sessions | p50, kB | p99, kB |
|---|--:|--:|--:|
| b39402b | 100 | 27 | 184 |
| Shares of repairs (cc09d8d, with the earlier codec) | 100 | 25 | 185 |
| Also resumption (cfb7df2), two runs | 100 | 23 and 26 | 94 and 55 |
| 847e28d | 500 | 34 | 866 |
| 8225ffa | 500 | 7 | 76 |

I expected the shares alone to lower the 100-session figure. They did not: at that size a lost step and the fallback cost as
much as the backlog. The figure also counts data that the undisturbed meeting did not have. In a traced session with
47 kB extra, 35 kB were other tablets' uploads and repairs that had reached the archive since its first response.
