# Tests that changed with the attachments of 0.8

> Four existing tests changed, and none lost an assertion.

| test | change | reason |
|---|---|---|
| `progress/live_archive_asks_for_only_32_attachments` | The archive loses the file by a forced removal instead of a restore. | After a restore it now regains the file unasked, so the set-up's assertion that it lacks it failed. The 32 open requests and the check are the same. |
| `progress/files_never_return_attachment_to_archive`, `attachments::a_bundle_replaces_the_damaged_copy_of_an_archive_that_it_adds_again` | Each device exports to a path of its own. | An export no longer replaces another device's bundle. |
| `invalid_input::malformed_bodies_and_unknown_keys_are_refused_by_every_endpoint` | It skips `DELETE /v1/blob-requests/HASH` like the other paths of attachments. | That takes no JSON. |

`only_the_requester_renews_a_carried_request` moved to `attachments/requests.rs` unchanged.
