# The saved edits of a tablet with a full disk did not leave it

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Ten meetings with a courier all ended with "the disk is full", before any edit was sent.
- **Cause.** A session ended at its first failed ingest, even one of bookkeeping.
- **Fix.** A tablet's session then discards what arrives, and serves the peer until that has all it asked for. The meeting is still
  incomplete on both sides.
- **Test.** The regression case `full_tablet_cannot_upload`.
- **Cost.** Not measured.
