# Attachments outside the log

> A field holds a hash, and the bytes travel encrypted under it, by offers and requests after all streams. A meeting without any has no further byte or round trip.

## Problem

One photo of 2 MB takes 100 s of a satellite link, which is several times a typical catch-up. Its bytes must not delay boards, later edits or alerts, must survive cut meetings, and must
not be lost while only their author has them. Relays must carry those of restricted boards unread. [How attachments travel](../../docs/internals/attachments.md) has the design, and
[results](feature-timings.md#attachments) the figures.

## Options

The options in bold are built. The other verdicts are by reasoning.

| question | option | verdict |
|---|---|---|
| Where the bytes are | In entries | Everything that follows them causally would wait, and every holder of the board would pay. |
| | **In files that the replica does not know of** | The catch-up's code is unchanged. |
| The reference | A new value tag | A case in each codec and stored format |
| | **Text that starts with 0xFF** | No UTF-8 has that byte, so no user's text becomes a reference. |
| What travels | What a field refers to | A relay has neither the boards nor the keys to know that. It also orders the bytes after the transaction. |
| | **Everything added, towards an archive; the rest on request** | An archive also keeps what nothing refers to. |
| Finding what a peer lacks | A digest in `Hello` | Bytes in every meeting |
| | **Offers of unarchived ones, and requests** | An idle meeting has 766 B up and 689 B down, with none and with 51 archived attachments. |
| Restricted boards | Encryption under the group's key | An upload would have to name its board, and a move or a new key would need another copy. |
| | **Encryption of every attachment under its hash, with a derived id** | The field's secrecy is the attachment's, and equal files are stored once. A relay can confirm a file that it can guess. |
| Verification on the way | The hash of the content | Only a reader has it, and only at the end. |
| | **A CRC-32 for each 64 KiB, and the tags at the reader** | A download resumes with any peer. It detects damage, but a relay cannot detect a forgery. |
| A confirmation from before an archive's restore | Clear the author's flag at each addition | A relay with the old flag sets it again. |
| | The time of the latest addition, beside the flag | The first choice. The pairs merge by their maximum, so an earlier addition under a fast clock confirmed a later one. |
| | **An id for each addition, which only its own confirmation clears** | First rejected, since two authors reset each other's confirmation on a relay. That only costs the second a further round trip. It takes 9 bytes in an offer and 8 in a file. |
| An archive's requests | Only to its own peers | A holder behind a gateway was never asked. |
| | Like a tablet's | They would return to the archive and never expire, and every relay would download the attachment from it afterwards. |
| | **With hop counts of their own, and never towards an archive** | Tablets within three meetings may copy the attachment from each other for two days. |
| Relays | Forward chunks as they arrive | Each session would depend on another's progress. |
| | **Store, then forward** | Each hop adds the transfer's time. |

## What failed

- **A confirmed offer blocked a later fetch.** In a chain of live sessions, a relay that had declined an archived attachment did not take it when it later carried a request for it.
- **Sessions noticed a new attachment only at their next poll,** after up to 4 s. Waking them took the node's tests from 20 s to 3 s.
- **An unlimited budget let attachments fill an archive's disk,** which stopped its transactions. They now leave a reserve. Concurrent downloads were then each admitted for the same
  free bytes, so a download allocates its file when it starts.
- **A wrong guess about memory.** A sender of 100 MB attachments peaked at 117 MiB, which looked like the window of 16 MiB. A limit of 2 MiB left 103 MiB. The cause was the measurement's
  tablet: without boards it is a courier, which uses mimalloc. A tablet with a board starts at 31 MiB, and peaks at 41 MiB without the limit and 36 MiB with it. The limit stays, and
  slows the median transfer on loopback from 0.39 to 0.48 s, on a loaded machine.

## Open

- The simulator and the core's model test have no attachments. Real nodes test them, with disk faults.
- Nothing removes an attachment from an archive when its last reference is deleted.
- Each attachment is a file with its own disk sync, so an archive took 5,000 small ones in 30 to 44 s.
- Only Linux and Android allocate a download's file in advance.
