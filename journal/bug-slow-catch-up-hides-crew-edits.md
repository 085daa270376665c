# K61: One conflict in a slow catch-up hid a crew mate's live edits

**Found by** an independent model tester of stress.

**How it showed.** A pushed edit on another board was stored, but not shown during a download of five minutes.

**Cause.** After a step that needs a repair, the whole visible cut waits for the end of a response, which may hold that repair. A push ends no response.

**Fix.** A new entry on an active board that arrives outside such a response also ends the wait.
An independent model tester of the clients' record then showed that a larger edit and a join still waited: a response that arrived in one read was never reported as ended. Now each is.

**Tests.** The cases `slow_catch_up_hides_crew_edits`, `slow_catch_up_hides_large_crew_edit` and `slow_catch_up_blocks_crew_join`.

**Cost.** The tablet then writes the repairs that the rest of the download would have brought. Not measured.
