# Two requests with one 48-bit hash were taken for one

- **Found by** the independent test of the limits of 0.6.0, which searched for such a pair.
- **Showed as** an acknowledged draw that was void on every device without any fault, and after a restore as a create that returned another transaction's id and wrote nothing.
- **Cause.** The hash was the request's identity in entries, in alerts and in the table of returned requests.
- **Fix.** The [identity has 110 bits](../../decisions/request-identity.md). A device that has both ids of two older entries publishes their extensions, which splits their notice. A match of the short
  hash alone is refused if the outcome is recorded under another id, if the operations differ, or if an alert's id does not derive from the request.
- **Tests.** `safety/request_hash_collision_*`, `safety/upgrade_restores_draw_with_colliding_hash`, `safety/released_request_hash_answers_other_request`, and `hash_collisions.rs` in the meetings.
- **Cost.** In the decision. Each match of a short hash reads the table of requests.
