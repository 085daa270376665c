# After a complete meeting with the archive, a tablet held back all that it had downloaded

**Found by** the audit's `disk-full` campaign in CI, once.

**How it showed.** The tablet's items differed from the archive's after a complete meeting. Its status had 128 held-back transactions, all trimmed and within a known cut, and no open session.

**Cause.** A step that needs a repair waits while any response is open. The end of a response released the steps that were already waiting, but not those that arrived together with it. They waited for another peer's response,
for up to 30 seconds. Such a response could also stay open after its session: a complete meeting did not report its end, although a later round can be under way, and a full disk could drop that report.
The failure's data directories were not kept, and the replays did not repeat it. The cause was read from the status, and the first test below has the same symptom.

**Fix.** Once a response has ended, no step waits until the visible cut has caught up. Every session reports its end, and a roll-back forgets the open responses.

**Test.** `a_complete_meeting_does_not_wait_for_the_download_from_another_peer` and `a_roll_back_ends_the_wait_for_a_download`.

**Cost.** One more request to the writer per meeting, and a tablet with two downloads can write a repair that the other one brings. Not measured.
