# A shutdown ended a finite change stream as if it were complete

**Found by** an independent model tester of the clients.

**How it showed.** With `follow=false`, SIGTERM gave status 200 and only some of the events.

**Cause.** Every stream ended silently at a shutdown.

**Fix.** If events remain, the stream ends with an error event.

**Test.** `finite_stream_truncated_by_shutdown`.

**Cost.** Not measured.
