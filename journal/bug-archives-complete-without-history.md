# A complete meeting of two archives left out the listener's archived transactions

**Found by** an independent model tester of the core.

**How it showed.** The dialer's upload made the listener write a repair. The response was `"complete":true`, and the dialer lacked the listener's archived transactions until the next meeting.

**Cause.** The requests for archived entries, the neighborhood and some snapshots wait for the open urgent streams. The repair started a second urgent round, for which a meeting does not wait. So the round of relay data had nothing to ask for, and counted as finished.

**Fix.** Until a round has first finished, only the first urgent round postpones its requests.

**Test.** `archives_complete_without_history`.

**Cost.** Such a request can repeat entries of the urgent response beside it. Not measured.
