# Tests that changed with demands

> One set-up, and one case made stricter. No assertion changed.

| Test | Change | Reason |
|---|---|---|
| The fixture of `session/alerts/tests.rs` | It delivers the same boards as a `Demand`. | `Delivery::Neighbors` is deleted. |
| The review's `progress/camp_edits_wait_for_unstored_archived_entry` | The newcomer has 20 boards outside the camp, not one. | With one, a fix for tablets with half of their boards in the camp would pass. |
