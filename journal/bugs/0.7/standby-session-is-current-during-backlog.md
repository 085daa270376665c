# A session was current while another brought its backlog

**Found by** reasoning, after [the fix for one session](live-backlog-is-reported-caught-up.md), and then on real nodes.

**How it showed.** A tablet had live uplinks to two archives, and showed 2 of 6 tasks that both had. The second session said `is_current`.

**Cause.** Only a response marked a backlog, and a session that waits for the turn has none.

**Fix.** A session is not current while it has deferred its peer's news and another session of the device receives entries for the active boards. Deferred news alone would have made a standby uplink
"catching up" for 4 s after each pushed edit.

The same was suspected of a crew's followers, and did not show in a run with three tablets. A leader is elected only for a session's first download, during which a follower is not current. Each live uplink requests
a later backlog itself, so two tablets downloaded it twice. A session with a mate is current once it has what that mate has.

**Test.** `answers/standby_session_is_current_during_backlog`.

**Cost.** None on the wire.
