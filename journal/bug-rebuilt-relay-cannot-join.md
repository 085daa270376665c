# A rebuilt relay joined no board, and its commits were held back

**Found by** an independent model tester of the operator's tools and storage, before any release had it.

**How it showed.** A device without boards lost its database while it carried an unarchived draw. Its joins and its own later commits waited for that draw's author.

**Cause.** The board mirror leaves out a gateway's boards, but keeps its visible cut. `publish_lost_entries` then made the lost entries of that cut a dependency, although no client had seen them.

**Fix.** A device without active boards lowers its cut to what is archived or still in its log, if that contains its dependencies. A rebuild does so at once. A gateway that has kept its boards does so after its next meeting.

**Test.** `rebuilt_relay_cannot_join`.

**Cost.** One walk of the unarchived entries after a rebuild. Not measured.
