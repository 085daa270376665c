# A file that a meeting has overtaken inflates every export

**Found by** an independent tester, on real nodes.

**How it showed.** An archive imports a tablet's file after a later meeting with it. A reply to another camp then has that tablet's later transactions, 755 kB in the case, for 14 days or until the tablet's next file.

**Cause.** The fix that lets files refill a restored tablet caused it. `CustodyImport::decode` takes each archived entry that the source does not keep as lost, also one from after the export, and no meeting closes that request.

**Fix.** The dots of a late file equal those of a restored tablet's, and the time of the last meeting is from another clock, so an import cannot tell them apart. It now records no request
for what a tablet only seems to lack. The report returns those dots in `reply_to`, and only the export that gets this value has the entries.

**Cost.** A program that builds a reply must pass `reply_to`. Without it, a restored tablet gets its entries one round trip later, once its file names them.

**Test.** `progress/late_file_inflates_every_export`.
