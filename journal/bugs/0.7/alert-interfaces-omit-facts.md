# The interfaces omitted five facts about alerts

**Found by** the review of 0.6.0, in its tests of users, clients and the console.

| how it showed | cause | fix | test |
|---|---|---|---|
| A follower kept an alert that a leave had removed, and its acknowledgement failed. | The cursor compared only what is listed now. | It keeps the earlier log, and reports each removal with `is_removed`. | `answers/alert_stream_omits_leave`, and the follower of the seeded model |
| A revoked tablet's acknowledgement looked like that of its replacement. | Only senders were checked. | It moves to `acknowledged_by_revoked`, so a client that ignores the field shows no false name. | `answers/revoked_acknowledgement_is_unmarked` |
| "Saved alert" for a reused request id, although nothing was sent | A repeat returned the first id without a comparison. | The API adds `has_other_content`, and the other interfaces fail. The API keeps its status 200, on which retries of 0.6.0 rely. | `answers/reused_request_id_drops_alert` |
| A retry of `alert send` failed after a rename. | It resolved the name first. | If a name is unknown, a retry takes the first alert's boards. | `answers/alert_retry_fails_after_rename` |
| The status had nothing waiting beside an unsent alert. | It counted only transactions. | `unarchived_alert_count` and `unarchived_acknowledgement_count` | `a_reused_request_id_is_reported_and_the_status_counts_what_no_archive_has` |

**Cost.** A follower keeps the threads that have changed since its last event, and a tablet's status scans its threads. Not measured.
