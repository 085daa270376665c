# How an archive regains lost attachments

> Archives have generations that void earlier confirmations, and they also request the references that they lack.

**Problem.** A restored archive regained transactions, and no attachment. Their holders still called them `archived`, and evicted the last copies.

| option | verdict |
|---|---|
| The archive requests each reference that it lacks | Built, and not enough alone. It cannot read a restricted board, a meeting carries 32 requests, and a tablet evicts until its own is asked for. |
| The attachment's id beside a sealed value | Not built. It shows relays which item has which file, and stored values lack it. |
| Each tablet offers all its copies in each meeting | Not built. About 25 bytes for each copy in every meeting, and it passes no relay. |
| Recheck only the copies that were confirmed after the backup's time | Not built. It needs right clocks on both sides. |
| **A generation for each archive, which tablets and bundles spread** | Built. It reads no reference, and pins each copy from the moment that its holder hears of the loss. |

The references remain for what a generation misses: a file system snapshot that is restored with a reboot, a single file, and the count in the status.

**Cost.** An idle meeting of a tablet with one archive takes 1,484 bytes without attachments, and 1,512 with 500 archived ones. The first after a restore takes 28,846, or 55 for each copy.

After a restore, or when a further archive appears, every copy is unarchived once. A meeting with an archive confirms it without its bytes, but relays and bundles carry whole files.
A tablet whose budget is full refuses new attachments until then. The next step would be a confirmation query that relays carry without the bytes.

**Wrong guesses.**
- Letting relays carry the request for each new reference. A reference always precedes its bytes, so every relay would have fetched every photo. Only meetings state it for the first ten minutes.
- A copy that a generation had voided skipped the renewal id of the same bundle, so a repeated import of that bundle unarchived it again. `files_never_return_attachment_to_archive` found that.
- Sparing an upgraded tablet the check unless its first generations came from an archive. If they came from a relay, its copies were never checked. Now each upgraded tablet has them confirmed once.
- Exchanging no generations in a session that skips attachments. The tablet refilled a restored archive's log, and then evicted the last copy.
- Withholding a file because no shown board refers to it. Its author had left a board that did. An independent tester found these three.

**Withheld files.** Sending only referenced attachments would break programs that add a file and commit later, and a tablet does not show the boards that it has left. So a tablet withholds a file only on the evidence of its
own refused or removing transaction, or if it was staged. It deletes nothing, and any request releases the file.

**Left open.**
- An archive without the grant neither counts nor requests the references of a restricted board. So it misses a restored snapshot that the lineage does not reveal, and another device's concurrent copy of a withheld file's reference on a board that
  its author does not show. A member's read still fetches the file.
- A request that relays carry for an archive does not pin the holder's copy. Such requests are often outdated, and would unarchive it.
- Archives that never meet exchange only the attachments that one of them requests, so not those of a board that it cannot read.
- No background task reads an archive's files. A backup does, and tells the node what it could not verify.
- The scan for references was not timed on an archive with 2 million items.
- `tests/mutants` runs only the core's tests, and the store of attachments is in the node. So these rules have regression cases and no mutants.
- The bindings' `sync` lacks `skip_attachments`, and the console has no list of requests and no progress bar for an upload.
