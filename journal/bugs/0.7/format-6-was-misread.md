# The directories of 0.6.0 were decoded with later types

- **Found by** the review of 0.6.0, which made that commit a release, and a comparison of every serialized type with its present form.
- **Showed as** nothing in CI, since no test had a directory of that binary. The version numbers were still 6.
- **Cause.** Seven fields were added to the state and its events. Base snapshots and the cause of a redirection had new forms, and wire messages new fields.
- **Fix.** Store format 7 and protocol 7. The present types [read the old layout](../../decisions/reading-format-6.md).
- **Tests.** Two fixtures in `released_formats.rs`, `safety/interrupted_upgrade_keeps_everything`, and the CI stage `upgrade-0-6`. No fixture is known to have a redirection of a late arrival.
- **Cost.** 0.6.0 and 0.7.0 do not sync. The first start writes a save point and examines each task once, and each peer's progress in the alert log starts again. Not measured.
