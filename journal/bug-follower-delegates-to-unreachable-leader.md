# A follower left its relay data to a mate that did not relay for it

**Found by** an independent model tester of the core.

**How it showed.** With `--no-relay-on-accept` on one crew mate, a join behind another never completed.

**Cause.** A claim described the leader's uplink. Its local session took no join requests.

**Fix.** A follower delegates only over a local session in which both sides relay.

**Test.** `regressions/progress/follower_delegates_to_unreachable_leader.py`.

**Cost.** Both tablets of such a pair download relay data. Not measured.
