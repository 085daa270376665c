# After an archive's `compact`, a leader's live crew mate got no further edits

**Found by** an independent tester of the core. 0.6.0 has it too.

**Showed as** a mate that lacked 100 archived edits after 175 s and did not ask for snapshots, in about half of the rounds.

**Cause.** The leader learned of the expiry from the response on the mate's boards, while its own rebase was still open. That raised its relay floor only within the cut that it showed then. It could never bring the mate across the gap, and did not answer `Stale` either, since the mate was not below that floor.

**Fix.** The floor that a relay reports includes all expired history that it shows at the time of the report.

**Test.** `progress/compacted_archive_stalls_live_crew_mate`.

**Cost.** None that was measured.
