# An archive without disk space served no tablet that had an edit

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** None of 40 tasks reached such a tablet in 10 meetings. They reach it if it has no edit.

**Cause.** A store in memory refuses every write, and an archive ended a meeting when it could not store a delivery. An intact archive on a full disk did the same.

**Fix.** It goes on serving, as a full tablet does, and assigns no further second copies. It ends the session after 5 s without a request, or once it has space. It also does if the peer reports archived entries that it cannot record, since it would date its boards as current.

**Test.** `memory_archive_serves_no_editor` and `full_archive_serves_no_editor`.

**Cost.** Such a meeting ends 5 s later, and still incomplete. The archive receives the upload that it discards.
