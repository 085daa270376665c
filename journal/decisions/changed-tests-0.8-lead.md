# Tests changed with protocol 8 and the moves

> Three tests of deleted mechanisms are gone, one limit is restored, and one model check allows a repair to pass an id on.

| test | change | reason |
|---|---|---|
| `wire::every_message_has_its_frozen_bytes`, `frames.hex` | Deleted | Protocol 8 refuses other versions, so no message is frozen while it is unreleased. **Before the release, pin the bytes again,** so that a later change without a new version fails. |
| `wire::messages_and_fields_of_a_later_release_are_skipped` | Replaced by `a_message_of_an_unknown_kind_is_an_error` | The skipping is deleted. |
| `meetings::devices_with_different_codecs_catch_up_and_join_in_the_plain_encoding`, the model's `has_codec`, and the plain counts in `plain_sets_round_trip` | Deleted | Codec negotiation is deleted. Bundles still use the plain sets. Without the draw of `has_codec`, each seed of the model has another execution. |
| `simulate/link_check.rs` | `MAX_UPLOAD_WAIT_BYTES` is 512 KiB again | It had been raised with the engine's limit. |
| `model::board_mirrors::rebuild_tablet` | A slot that shares its id with a due task is compared without its suffix | Seed 164 of the clock model: the recovery's repair moved the due task `b` away, so its namesake `b~6c453a72` became `b`. The old filter then dropped that slot on one side only. All its other bytes are still compared. |
| `damaged_tablet_answers_like_twin` | Seeds 0 to 2 run again, beside 10 and 11 | They had been dropped without a reason. |
| The audit's check of the logs | A report of a damaged store is allowed only from an injected damage until 10 s after the next rebuild | It had been allowed for the node's whole run. |
| `foreign_reply_discards_gateway_board`, `a_bundle_replaces_the_damaged_copy_of_an_archive_that_it_adds_again` | Each device exports to a path of its own | An export no longer replaces another device's bundle. Triggers and assertions are unchanged. |

An independent reading found `foreign_reply_discards_gateway_board` as strict as before. [The other changes](independent-test-0.8-leaks-and-attachments.md#the-changed-tests) were checked earlier.
