# An upgrade on a full disk hid conflicts

- **Found by** the independent test of the operator's tools of 0.6.0.
- **Showed as** an archive that no longer listed an `edit_after_close` until space was freed.
- **Cause.** When the conversion did not fit, only its repaired boards stayed in memory. Conflicts, names and closings were read from the unconverted state.
- **Fix.** The whole converted state stays, and clients read all of those from it. Peers still get the stored state, since the log lacks the repairs.
- **Test.** `answers/upgrade_on_full_disk_hides_conflicts`.
- **Cost.** A second state in memory, which shares its parts with the first. Not measured.
