# Boards that release 0.4.0 had damaged would have stayed wrong after an upgrade

**Found by** a model reviewer of the design.

**How it showed.** The real 0.4.0 binary [truncates a board](bug-snapshot-drops-items-after-suffix.md) or [doubles a draw](bug-join-loses-dependency.md). With only those causes fixed, the board stays wrong, and each join copies it.

**Cause.** A board is never computed again, and nothing in it shows the damage.

**Fix.** The first start marks the boards and the staged and retained snapshots of a tablet or gateway as *unverified* (`state/verification.rs`). It also drops head summaries and incomplete snapshots, and adds the boards'
unarchived heads to the dependencies. The mark travels with each snapshot, and one from a tablet or gateway of 0.4.0 has it too. An unverified board is shown, written and served as before, and replaced on its own, at the visible cut:

| Source | When |
|---|---|
| The log | At once, if it has the board's whole history. Without an archive it always has. |
| A snapshot from an archive of any release, or a verified one from an upgraded peer | In a meeting, after all data that any device waits for. The request has its own round, so a live session keeps catching up. |

Comparing hashes first would save most of the bytes, but needs both boards at one cut and a new request. [Relays](bug-upgrade-never-heals-behind-courier.md) carry these snapshots too.

The same mark covers a tablet of 0.3.0 with write-offs, whose snapshots could have their effects. An independent model tester of the operator's tools found that such a tablet kept a written-off draw for good, and that a newcomer
that joined from it counted the reissue twice.

**Tests.** The cases `upgrade_heals_truncated_boards`, `upgrade_heals_doubled_count`, `upgrade_heals_without_archive`, `upgrade_heals_in_short_windows`, `upgraded_tablet_keeps_written_off_draw` and `join_after_upgrade_applies_reissue_twice`.

**Cost.** Each upgraded tablet and gateway downloads its boards once. Until then it sends neither state transfers nor frames with a dictionary.
