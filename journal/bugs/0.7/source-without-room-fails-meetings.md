# A source without room for a bundle failed every meeting

- **Found by** an independent model tester of the fixes of the fallback, on real nodes. Release 0.6.0 has no fallback.
- **Showed as** meetings that kept 2 of 30 edits and ended with a full disk, with 11 MB free, while another tablet's request for a board of 16 MB was open.
- **Cause.** Each session wrote that bundle again, and the failed commit ended its downloads.
- **Fix.** A tablet writes no bundle above half of the free space of its last maintenance. Another source then answers, since no flow exists.
- **Test.** `progress/source_without_room_fails_meetings`.
- **Cost.** Such a tablet still encodes the bundle once in each session. Not measured.

**Left.** A meeting before the first maintenance of a run still fails, since nothing has measured the disk. A source that drops a partly acknowledged bundle on a full disk delayed a join by six days or more, in one run.
