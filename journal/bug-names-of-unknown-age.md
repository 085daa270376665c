# A board name without a stamp was never corrected

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** After an upgrade, a join by an ambiguous name succeeded. After an unrelated write-off, a relayed earlier rename replaced a later name, and a valid join was refused. 0.4.0 fails both cases too.

**Cause.** Such names had no [stamp](bug-downloaded-names-lack-stamps.md), and nothing asked for them again.

**Fix.** A tablet asks the next archive for them, on stream 25: for their renames, or for the names themselves once the fleet has a write-off. A write-off puts only the renamed boards in doubt, and a directory
marks such a name when it passes it on. Renames in the log that the archive lacks are applied again. For a board that it shows, a tablet takes only the first name, and also from another tablet.

In 100 random histories with a written-off rename on real nodes, 30 ended with that name on some device, or with different names on holders. None does now.

**Left.** Until it meets an archive, a device cannot order such a name of a board that it does not store. A peer without the rename may have applied its write-off, or may never have heard of it, and sends the same in both cases.
[Trusting such a peer](bug-joiner-keeps-written-off-name.md) reverted valid names. For the same reason, a device that does not relay can take an archive's earlier name while a valid rename is on its way there.

**Test.** `unknown_age_name_joins_wrong_board`, `write_off_reverts_later_name`, `directory_keeps_written_off_name` and `join_at_mate_keeps_written_off_name`. `unstored_board_keeps_written_off_name` is an expected failure.

**Cost.** The renamed boards' names, once after the upgrade and after each write-off. If a write-off precedes the upgrade, all names once. Not measured.
