# A file that a meeting has overtaken inflates every export

**Open.** Found by an independent tester, on real nodes.

**How it shows.** An archive imports a tablet's file after a later meeting with it. A reply to another camp then has that tablet's later transactions, 755 kB in the case, for 14 days or until the tablet's next file.

**Cause.** The fix that lets files refill a restored tablet caused it. `CustodyImport::decode` takes each archived entry that the source does not keep as lost, also one from after the export, and no meeting closes that request.

**Not fixed.** No code was tried. The dots of a late file equal those of a restored tablet's, and the time of the last meeting is from another clock. Answering only in that file's reply needs a new export parameter.
The earlier fix stays, since a restored tablet would otherwise lack its entries.

**Test.** `progress/late_file_inflates_every_export`, an expected failure.
