# Disks and recovery

Each file had its own fallback, and their combinations were untested.

## archive-rebuild-forgets-empty-board

**An archive's rebuild forgot the boards without entries.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After one damaged byte in its state, the archive no longer had a board that a tablet had created. A join of it stayed open.

**Cause.** A rebuild left out every named board without entries, since it may only have lost them.

**Fix.** The rebuild restores those boards if it has found every entry: all runs are intact, the blocks cover the dot space, and the commits are consecutive up to the mirror's last. Otherwise they still return with a peer's names.

**Test.** `archive_rebuild_forgets_empty_board`.

**Cost.** A rebuild verifies each run twice. Not measured.

## archived-mirror-blocks-rebuild

**A damaged tablet with a long mirror did not start on a full disk.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** With 2 MB of own transactions and an unused reserve, each start failed. An earlier change had hidden that: it cut the own
  transactions of `tablet_rebuild_on_full_disk` from 100 to 10, and freed space before the check.
- **Cause.** A rebuild must store the mirror's entries before the node starts, but the reserve's size did not depend on the mirror.
- **Fix.** The reserve has space for them, also while the node is stopped. A tablet whose rebuild ends on a full disk deletes `quarantine/`
  at once.
- **Test.** The regression cases `archived_mirror_blocks_rebuild` and `tablet_rebuild_on_full_disk`, which has its original workload and
  check again.
- **Cost.** The reserve grows by up to the mirror's size plus 6 MiB, within its limit of 64 MiB. A stopped tablet with a database of 8.1 MB
  and a mirror of 2.0 MB has a reserve of 5.6 MB instead of 1.5 MB.

## bad-last-page-stops-mirror

**A mirror with a bad last page took no more commits.**

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** Later commits had no second copy, so a later loss of the database lost acknowledged transactions.

**Cause.** The mirror was completed by appending to the same file, inside the bad page.

**Fix.** The mirror's intact pages are copied to a new file if a read fails when it is completed, or if an append fails twice for another reason than space.

**Test.** `bad_last_page_stops_mirror` and `small_mirror_stays_on_bad_sector`.

**Cost.** Completing the mirror reads it once more. Not measured.

## bad-sector-in-header-blocks-start

**A bad sector in the database's header prevented every start.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** Each start ended with "Input/output error".
- **Cause.** The failed read of the header counted as a general I/O error, after which a start does not scan for bad sectors.
- **Fix.** It counts as a failed read.
- **Test.** The regression case `bad_sector_in_header_blocks_start`.
- **Cost.** Not measured.

## bad-sector-in-link-counts

**A bad sector in the day's link counts made status, export and revoke fail.**

**Found by** an independent model tester of the operator's tools and storage, before any release had it.

**How it showed.** These commands failed until midnight UTC, also after restarts.

**Cause.** Since [a failed read no longer erases the counts](storage.md#failed-read-erases-link-counts), every read error was returned, and the file was never replaced.

**Fix.** The file counts as empty if three reads fail with `EIO` while `identity.pem` stays readable, as `api-token` does.

**Test.** `bad_sector_in_link_counts_blocks_status`.

**Cost.** That day's earlier counts are lost, unless it has a [second copy](storage.md#damage-erases-link-counts).

## bad-sector-in-log-blocks-start

**A bad sector in the write-ahead log or in `commit-count` failed every start.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The node did not start, so nothing could be read or uploaded.
- **Cause.** Only `store.db` was scanned for bad sectors.
- **Fix.** The log is cut at its first bad sector, and recovered like any damaged log. An unreadable `commit-count` counts as missing,
  and the mirror is read around its bad sectors.
- **Test.** The regression case `bad_sector_in_log_blocks_start`.
- **Cost.** Not measured.

## bad-sector-in-small-mirror

**A bad sector in a short mirror failed meetings.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** Each meeting that brought a tablet the write-off of its own transaction failed.

**Cause.** A page counts as bad only if most of its file is readable, so a file of one or two pages seemed to have an outage.

**Fix.** For such a file, `identity.pem` must be readable instead. A recovery from damage [does not rely on that](storage.md#mirror-outage-loses-commits).

**Test.** `bad_sector_in_small_mirror_blocks_meetings`.

**Cost.** None.

## bad-sector-in-token-blocks-start

**A bad sector in `api-token` failed every start.**

**Found by** an independent model tester of the clients.

**How it showed.** Three starts failed with an I/O error.

**Cause.** A failed read counts as a bad sector only if most pages of the file are readable, and this file has one.

**Fix.** The token is replaced if three reads fail with `EIO` while `identity.pem` stays readable.

**Test.** `bad_sector_in_token_blocks_start`.

**Cost.** One more read of the token at each start.

## board-mirror-fills-disk

**The board mirror filled a tablet's disk, and writes were refused for good.**

**Found by** an independent model tester of the operator's tools and storage, before any release had the board mirror.

**How it showed.** After 300 edits of a task with a photo of 240 kB, `board-mirror` had 61 MB of a disk of 64 MiB. Writes got `storage_full`, also after a restart.

**Cause.** Each flush appends the whole slot. Only a maintenance shortened the file, never on a full disk, and only with space for two files.

**Fix.** The file is written anew as soon as it passes its limit. On a full disk that also happens if it has 256 KiB of obsolete updates. If two files do not fit, the old one is deleted first.

**Test.** The regression cases `board_mirror_fills_disk_for_good` and `full_disk_keeps_obsolete_board_mirror`.

**Cost.** A commit can wait for one rewrite of the boards, after as many bytes of updates plus 1 MiB. Not measured.

## cancelled-request-commits-after-rebuild

**K26: after a rebuild, a cancelled request committed.**

- **Found by** an independent model tester of storage.
- **Symptom.** It took a power loss, a whole run, and then a lost database. A repeated request also created a second board.
- **Cause.** A start added only the request ids of unarchived transactions to the mirror.
- **Fix.** It adds every outcome but those of archived transactions, whose entries carry the hash of their request id. So does a trim.
- **Test.** `notices_outcomes_and_created_boards_survive_each_recovery`, and the regression case `cancellation_after_rebuild`.
- **Cost.** Not measured.

## commit-acknowledged-without-mirror

**K14: commits were acknowledged without a durable copy in the mirror.**

- **Found by** an independent model tester of storage. The manual listed the case of a power loss as a limit.
- **Symptom.** One damaged file lost acknowledged transactions, if the disk had been full at their commit or the power had failed
  since.
- **Cause.** A failed append was only logged, and neither the mirror nor `commit-count` was synced.
- **Fix.** The mirror's space is written before the database commit, so a lack of it refuses the write. The records are synced before
  the reply, with the commit count, which reveals lost commits when `commit-count` is stale. Any other failed append is repeated with
  each commit and at a stop; it does not refuse writes, since the mirror is then the one damaged file. A mirror that is removed under
  the node is written again.
- **Test.** `notices_outcomes_and_created_boards_survive_each_recovery`, `a_mirror_that_is_removed_under_a_node_is_written_again`, and
  the regression cases `mirror_gap_on_full_disk` and `damage_after_power_loss`.
- **Cost.** A group of local commits takes two syncs instead of one. The median of 1,000 sequential commits over HTTP was 1.8 to 2.0 ms in three
  runs, against 1.2 to 1.8 ms for 0.4.0 (ext4 on an overloaded virtual machine; the new build was less optimized).

## commit-order-after-rebuild

**K25: after a rebuild, a commit did not follow the device's earlier ones.**

- **Found by** an independent model tester of storage.
- **Symptom.** A peer showed the later transaction without the earlier. `unforwarded_count` was 0 while the earlier was on one disk.
- **Cause.** Own entries on boards that were not active stayed outside the visible cut and the dependencies. `mark_forwarded` assumed
  that each own entry follows all earlier ones.
- **Fix.** Every own entry whose causal past is there becomes visible and a dependency, and a recovery applies them before the first
  commit. A peer's entry marks only its real causal past as forwarded.
- **Test.** `a_commit_after_a_rebuild_follows_own_entries_on_joining_boards`,
  `an_own_entry_whose_past_is_lost_is_not_forwarded_with_a_later_one`, and the regression cases `commit_order_after_rebuild` and
  `unforwarded_count_after_rebuild`.
- **Cost.** An archive that rebuilds at a start applies its whole log before it is ready. Not measured.

### If the earlier entry's causal past is lost too

An independent model tester of that fix removed the whole database. A commit could then not follow the earlier entry until a meeting had returned its past.
A tablet now continues from its [board mirror](storage.md#rebuild-discards-intact-boards), which has the cut and the dependencies, and is synced before a commit that follows
received data is acknowledged. The regression case is `commit_after_rebuild_with_lost_past`.

An archive has no board mirror, since it would double the writes of every board of the fleet. So a recovery records the clients' transactions that it has restored,
and an archive refuses writes with `board_joining` until they are all visible. Repairs do not count, since their past can be the whole fleet's. A restore from a backup refuses nothing.

- **Test.** `only_an_archive_waits_for_the_lost_past_of_a_recovered_transaction`, and the regression case `archive_commit_after_rebuild_with_lost_past`.
- **Cost.** Such an archive accepts no write until meetings have returned that past, or an operator has written it off.

### A tablet whose board mirror is lost or outdated

Its next commit does not follow an own transaction whose past is lost. The same refusal was tried on tablets, and [undone](storage.md#recovered-tablet-refuses-writes).
[Detached commits](../decisions/second-copies.md) later fixed `commit_after_loss_of_board_mirror`.

A second attempt added the recovered transactions to the commit's dependencies, without showing them. That case and 150 seeds of the campaign passed. It was undone, since the tablet's cut is then not closed under
dependencies, and peers adopt it: a joiner took the tablet's snapshot and showed the commit, although neither device had its past.

No fix keeps all promises on the tablet itself. Its files are the same whether or not the lost past wrote on the board of the new commit. If it did, showing the commit breaks causal order, and refusing or hiding it breaks availability.

## created-board-joining-after-damage

**K13: after damage, a board that the device had created was `joining` on every device.**

- **Found by** an independent model tester of storage.
- **Symptom.** The creation was in a damaged part of the write-ahead log, or the board had been left before a rebuild. No device then
  had a snapshot.
- **Cause.** A created board was restored only into an empty store, and only if it was still in the replica set.
- **Fix.** `restore_created_boards` restores each that no visible entry can touch: all at the empty cut, and otherwise those whose
  creation was lost. A board whose snapshot was still retained is replayed and left again.
- **Test.** `a_board_that_was_created_and_left_in_lost_commits_can_be_joined`, and the regression cases
  `created_board_after_log_damage` and `left_board_after_rebuild`.
- **Cost.** Not measured.

## damage-erases-link-counts

**Damage in `links/` erased the day's counts, so relaying exceeded the uplink quota.**

**Found by** the fix for a [bad sector](storage.md#bad-sector-in-link-counts) there, which left it.

**How it showed.** After one flipped byte, a courier that was above its quota of 50 kB downloaded another 155 kB of relay data.

**Cause.** The counts had one copy, and a damaged file counts as empty.

**Fix.** Each save also writes `links-today`. A read takes the copy with more bytes.

**Test.** `damage_erases_link_counts`.

**Cost.** Twice the syncs for each save, which is in the background except at midnight. Not measured. Earlier days still have one copy.

## damage-on-full-disk-shows-older-state

**A tablet that is damaged after a full disk can show an older state.**

**Found by** the fix that added the [board mirror](storage.md#rebuild-discards-intact-boards), which left it.

**How it shows.** A tablet receives a draw while its disk is full, and then loses its database. It shows the count from before the draw until its next meeting. Its own transactions are not lost.

**Cause.** The board mirror did not grow on a full disk.

A commit in that state can also [fail to follow](storage.md#commit-order-after-rebuild) the tablet's earlier ones.

**Fix.** It grows on a full disk too. If a write then fails although the reserve is released, the node removes only the updates since the last received data, which the mirror can repeat. From then on only received data causes an update. If one does not fit, each later flush tries it again.

The first fix removed all growth and appended no more. In random runs of writes, meetings and restarts on a full disk, the rebuild then showed an older count in 36 of 79, and now does in 9 of 80. Meetings corrected every count.

**Cost.** A meeting can end incomplete once more. Updates up to the last received data keep their space unless they are obsolete. Those runs accepted 13.4 writes on average before, and 14.5 now.

**[Fixed](../decisions/second-copies.md) in 0.6.0.** An update also has the tablet's own changes since the last one. If it does not fit, the tablet shows the received data anyway. A rebuild then lacks that, and hides the own transactions that follow it. Refusing the data instead would stop a full tablet's downloads, and was not tried.

**Failed attempt.** Releasing the reserve when an append to the board mirror does not fit broke the set-up of `full_tablets_never_resume_session` in 16 of 48 runs. Without it, 96 of 96 pass.

**Test.** `damage_on_full_disk_shows_older_state` and `damage_after_refused_write_shows_older_state`. `board_mirror_lacks_space_for_received_data` covers the refusal.

## damaged-authority-enrolls-foreign-device

**A damaged `authority.pem` enrolled devices in another fleet.**

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `enroll` succeeded, and the device got `peer_rejected` for good.
- **Cause.** Any 32 bytes are an Ed25519 key, and the certificate in the same file was never read.
- **Fix.** `enroll`, `revoke` and `write-off` refuse a key that the certificate does not have.
- **Test.** The regression case `damaged_authority_enrolls_foreign_device`.
- **Cost.** Not measured.

## damaged-custody-entry-is-not-fetched

**A damaged unarchived entry was not fetched again without relaying.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Once its author was lost, the archive held back the tablet's later edits for good.
- **Cause.** The stream `CUSTODY` asked only during a rebase.
- **Fix.** It also asks for the visible, unarchived entries that the log lacks.
- **Test.** `a_tablet_that_loses_its_log_keeps_its_boards_and_regains_custody`, and the regression case
  `damaged_custody_entry_is_not_fetched`.
- **Cost.** Not measured.

## damaged-entry-fails-meeting-report

**A damaged held-back entry turned a finished meeting into `storage_failed`.**

**Found by** the audit's campaign `damage`, in one of three seeds of an upgrade from 0.4.0.

**How it showed.** `POST /v1/sync` answered with status 500 and no report, although the meeting had taken place. Release 0.4.0 does the same.

**Cause.** The report counts the held-back entries. That read bypassed `Node::read_store`, so it neither reported the damage nor ran again.

**Fix.** It uses `read_store`, and reads directly only during a shutdown.

**Test.** The case `damaged_held_back_entry_fails_meeting`.

**Cost.** Not measured.

## damaged-header-discards-log

**One wrong byte in the database's first page discarded an archive's log.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The rebuild reported success with none of 50 intact entries.
- **Cause.** The salvage read through the damaged header and schema, and took their errors for empty tables.
- **Fix.** The first page is the same in every store, so the salvage writes a new one before it reads.
- **Test.** `a_damaged_first_page_hides_no_entry_of_an_archive`, and the regression case `damaged_header_discards_archive_log`.
- **Cost.** Not measured.

## damaged-root-page-hides-log

**One damaged byte in an interior page discarded an archive's whole log.**

**Found by** an independent tester of the operator's tools.

**How it showed.** After a flipped byte in the root page of `blocks`, the rebuild of the only archive salvaged none of 100 intact, archived transactions.

**Cause.** The salvage read rows through SQLite, which reaches a leaf only through the pages above it.

**Fix.** The salvage then also reads every committed page itself, including those in the write-ahead log, and takes the blocks and commit records that the tables lacked. Their checksums verify them. SQLite's `sqlite_dbpage` would do the same, but the bundled build does not have it.

**Test.** `damaged_root_page_discards_archive_log`, and `a_damaged_root_page_hides_no_entry_from_a_salvage` in store/tests.rs.

**Cost.** A rebuild reads the damaged file once more. Not measured.

## damaged-run-blocks-catch-up

**A gap in an archive's log stopped every catch-up that crossed it.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** A tablet got nothing in six meetings that all ended as complete.
- **Cause.** An archive sent a tablet to snapshots only for expired history.
- **Fix.** It also does if its log lacks a visible entry and the steps do not reach its archived cut.
- **Test.** `an_archive_that_loses_its_log_serves_snapshots_in_place_of_it`, and the regression case `damaged_run_blocks_catch_up`.
- **Cost.** Not measured.

## damaged-tablet-on-full-disk

**A damaged tablet without free space did not start.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Each start failed with "the disk is full".
- **Cause.** The reserve moved to `salvage/` with the damaged store, and nothing released either.
- **Fix.** The rebuild deletes that reserve. If two stores still do not fit, a tablet starts with what the mirror has, and copies the
  other entries once it has space. If not even those fit, it builds the same store in memory, which refuses every write with
  `storage_full`. It reads, answers repeated requests and uploads from there, and repeats the rebuild as soon as the disk has space.
- **Test.** The regression cases `damaged_tablet_on_full_disk`, `tablet_rebuild_on_full_disk`, `damaged_tablet_without_reserve` and `joined_board_on_damaged_full_disk`.
- **Cost.** Until then, memory for a second copy of the boards, the mirror's entries and the unarchived ones. Not measured.

An archive [does the same](storage.md#rebuild-needs-free-space) if its whole store fits in memory.

## damaged-token-blocks-start

**A damaged `api-token` prevented every start.**

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The start failed with "stream did not contain valid UTF-8".
- **Cause.** Only `enroll` generated a token.
- **Fix.** The API server replaces a token that is missing, empty or not text, in place, and logs that. Clients must read it again.
- **Test.** The regression case `damaged_token_blocks_start`.
- **Cost.** Not measured.

## database-removed-while-running

**K55: a database that was removed under a running node was not rebuilt.**

- **Found by** an independent model tester of storage.
- **Symptom.** Commits were acknowledged, but every meeting failed until a restart.
- **Cause.** A reader's failure to open the file counted as neither damage nor a failed read.
- **Fix.** Each failure and each maintenance checks that the path still names the open file. If not, the open file is copied back and
  the store is rebuilt.
- **Test.** `a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log`, and the regression case
  `database_removed_while_running`.
- **Cost.** Not measured.

## failed-read-empties-mirror

**One failed read emptied the mirror during its trim.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The latest transactions and their request ids lost their local second copy.
- **Cause.** `trim_mirror` took an unreadable mirror for an empty one.
- **Fix.** A failed read ends the trim, and the next maintenance repeats it.
- **Test.** The regression case `failed_read_empties_mirror`.
- **Cost.** Not measured.

## failed-read-erases-link-counts

**One failed read erased the day's link counts.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** 150 kB became 776 B, which also reset the uplink quota.
- **Cause.** `read_day` returned no counts on any error, and the next save replaced the file.
- **Fix.** A day's file is replaced only after it has been read and added. Each use repeats a failed read, and `GET /v1/links` reports
  it.
- **Test.** The regression case `failed_read_erases_link_counts`.
- **Cost.** Not measured.

## failed-revocation-is-listed-as-revoked

**A refused revocation was listed as revoked.**

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `ridgesync devices` listed a tablet as revoked that no node refused.
- **Cause.** `revoke` marked the register before it submitted the notice.
- **Fix.** It marks the register once the node has accepted the notice.
- **Test.** The regression case `failed_revocation_is_listed_as_revoked`.
- **Cost.** Not measured.

## failed-sync-joins-board

**K91: a sync that failed still joined its boards.**

**Found by** an independent model tester of the clients.

**How it showed.** The board stayed `joining` after `peer_unreachable`.

**Cause.** The replica set changed before the connection.

**Fix.** It changes between the handshake and the session.

**Test.** `failed_sync_joins_board`.

**Cost.** Not measured.

## full-disk-drops-custody-after-rebuild

**After a rebuild, a full disk deleted the last copy of an entry in custody.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** The tablet's own saved draw, which followed that entry, waited for a write-off.
- **Cause.** Custody covers visible entries, and a rebuild restarts the visible cut. The entry then counted as optional relay data.
- **Fix.** A full disk keeps the unarchived causal past of the tablet's own entries and of those on its boards, visible or not.
- **Test.** `a_full_disk_keeps_the_past_of_a_rebuilt_tablets_joining_board`, and the regression case
  `full_disk_drops_custody_after_rebuild`.
- **Cost.** A full disk can free less. Not measured.

## full-disk-keeps-relay-data

**K47: writes got `storage_full` while relay data stayed.**

- **Found by** independent model testers of storage and of field use.
- **Symptom.** It happened beside a large carried snapshot, at a file size limit, and after an upgrade from 0.3.0 with little space.
- **Cause.** The drop was one transaction with a whole save point, or with the whole conversion. At a file size limit, the write-ahead
  log held pages that the database could never take.
- **Fix.** Relay entries are dropped in small commits, as journal events; carried snapshots and a gateway's boards follow. A commit
  that would grow the database beyond a size limit fails as `Full`. A conversion that does not fit is deferred, and the journal
  continues in the present format. Free pages are returned to the file system before a write is refused, since the mirror needs space
  too, and a write that does not fit no longer fails its group.
- **Test.** `a_journal_replays_without_the_relay_data_that_a_full_disk_has_dropped`,
  `deallocating_free_pages_frees_their_space_and_keeps_the_content`, and the regression cases `full_disk_keeps_relay_data`,
  `file_size_limit_keeps_relay_data`, `upgrade_on_nearly_full_disk` and `kill_during_deferred_conversion`.
- **Cost.** While the disk is full, each commit is followed by a checkpoint. Not measured.

## full-disk-never-trims-mirror

**A tablet whose own writes had filled its disk refused writes for good, also after uploading them.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After 170 edits of 200 kB on a disk of 64 MiB and a meeting with the archive, about 30 MB of archived transactions stayed in the mirror. Every write got `storage_full`, and meetings ended incomplete.

**Cause.** A trim needed space for a second file. It also needed the store to record the archive's receipt, for which local writes had left no space.

**Fix.** A full disk trims the mirror by what peers have reported as archived, whether or not that is stored. If two files do not fit, the old one is emptied first; a start completes it from the database.

**Test.** The regression case `full_disk_never_trims_mirror`.

**Cost.** It can take a second meeting, since the one that uploads may end before the receipt. Not measured.

## full-tablet-cannot-upload

**The saved edits of a tablet with a full disk did not leave it.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Ten meetings with a courier all ended with "the disk is full", before any edit was sent.
- **Cause.** A session ended at its first failed ingest, even one of bookkeeping.
- **Fix.** A tablet's session then discards what arrives, and serves the peer until that has all it asked for. The meeting is still
  incomplete on both sides.
- **Test.** The regression case `full_tablet_cannot_upload`.
- **Cost.** Not measured.

## full-tablet-never-spreads-revocation

**A revocation that arrived on a full disk was never passed on.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A tablet refused the revoked device, but its crew did not, also after its space was freed.

**Cause.** The tablet kept only the device's index, without the signature.

**Fix.** The empty file's name also has the signed notice and a checksum. The writer stores it once the disk has space. Until then it is not passed on.

**Test.** `full_tablet_never_spreads_revocation`.

**Cost.** Each maintenance lists the data directory.

## full-tablet-serves-revoked-device

**A tablet without free space kept serving a revoked device.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** After a meeting with a peer that had the revocation, the revoked device still got the tablet's edits.
- **Cause.** A revocation took effect only once it was stored.
- **Fix.** A node keeps in memory the revocations that a session could not store. It does not pass those on, and after a restart it needs
  another meeting with a peer that has them.
- **Test.** The regression case `full_tablet_serves_revoked_device`.
- **Cost.** Not measured.

## full-tablet-with-new-board-hangs-meeting

**A meeting with a full tablet hung if the peer asked for its new board.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** The meeting was still open after 100 s, and the mate could not join the board.

**Cause.** The fix of K36 made a response wait until the replica had flushed the end of the board's private state. A full disk refused that flush.

**Fix.** All clones of the state share the set of private boards, and a session removes a board from it directly before it answers.

**Test.** `full_tablet_with_new_board_hangs_meeting`.

**Cost.** None.

## full-tablets-never-resume-session

**A first fix of uploads from a full disk left the session of two full tablets open forever.**

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** Their live session discarded all that it received, also after both had space again. A single meeting never returned.
- **Cause.** A session that only serves sends no `Synced`, and ended only at the peer's `Synced`.
- **Fix.** It also ends after 5 s without a request, or 60 s on an uplink or with an archive. That covers any peer that withholds `Synced`.
- **Test.** The regression case `full_tablets_never_resume_session`.
- **Cost.** A meeting of two full tablets reports the full disk only after that timeout.

## init-erases-register

**K29: `init` erased the device register, so an index was given twice.**

- **Found by** an independent model tester of operations.
- **Symptom.** With `authority.pem` kept elsewhere, `enroll` advised `init`, which emptied `devices.json`. With the key back, index 0 was given again.
- **Cause.** `init_fleet_with_seed` took only the key as the sign of a fleet.
- **Fix.** `init` refuses a directory whose register has devices or cannot be read. Both commands say to put the key back.
- **Test.** `init_keeps_the_register_of_a_fleet_whose_key_is_elsewhere`, and the regression case `init_erases_register`.
- **Cost.** Not measured.

### A fleet directory that is restored from an older copy

- **Found by** an independent model tester of operations.
- **Symptom.** Two devices got one index.
- **Cause.** The copy has no record of the later enrollments.
- **Fix.** `next-index` records the inode and the change time of `devices.json`, which no copy preserves. If they differ, or release 0.4.0 wrote the register,
  `enroll` skips a random 65,536 to 1,048,575 indexes, and then continues consecutively. So the first restore repeats no index unless it lost over 65,536 enrollments.
- **Test.** `restored_fleet_directory_repeats_index`, `restored_register_repeats_index` and `a_fleet_directory_that_is_overwritten_by_its_backup_gives_new_indexes`.
- **Cost.** Larger indexes after a restore, a move or an upgrade. Their bytes on the wire were not measured.

Two restores of one backup that enroll m and n devices overlap with a probability of about (m + n) in 983,000. A rollback of the whole file system keeps inodes and
times, so `enroll` cannot tell it from a directory in which nothing else has happened.

## interrupted-replacement-keeps-space

**A kill left a mirror's temporary file, whose space a full disk never got back.**

**Found by** the model fixer of storage, from a lead.

**How it showed.** With 4 MiB each of `mirror.new` and `board-mirror.new`, which the case writes itself, a full tablet accepted 4 of 12 writes.

**Cause.** Only the next replacement of the same file removed its temporary file.

**Fix.** A start removes both, before it opens the store.

**Test.** `interrupted_replacement_keeps_space`.

**Cost.** None.

## large-board-cannot-be-saved

**K65: a board above 1 GB was accepted, but could not be saved.**

- **Found by** an independent model tester of stress and limits.
- **Symptom.** `compact` and every save point failed with "string or blob too big".
- **Cause.** A board, like the state with its snapshots, was one SQLite value.
- **Fix.** A value is split into rows of 256 MiB. Refusing the write would not do, since concurrent writes also grow a board.
- **Test.** `a_value_that_exceeds_one_row_is_split_and_joined_in_order`, and the regression case `large_board_cannot_be_saved`.
- **Cost.** Not measured.

## large-damaged-archive-cannot-start

**A damaged archive above 1 GiB did not start without room for a second store.**

**Found by** the fix that [builds the store in memory](storage.md#rebuild-needs-free-space), which left it.

**How it showed.** By the code, each start failed with a full disk until space was added.

**Cause.** SQLite's `memdb` VFS limits a database to 1 GiB.

**Fix.** The store is a shared-cache database in memory. Its limit is half of the memory that Linux reports as available, and at least 1 GiB. A store that fits neither there nor on the disk still needs space.

**Test.** `a_database_in_memory_can_exceed_one_gibibyte`. In one run on a real node, an archive of 1.18 GB started in 5.4 s, served a join, and moved to the disk once that had space.

**Cost.** That node's memory peaked at 2.5 GB. The readers of such a store share one lock.

## large-write-fails-small-writes

**A write that did not fit on the disk failed the small writes of its group.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** With 600 kB free, about half of the draws beside a write of 1 MB got `storage_full`.
- **Cause.** A group was retried and refused only as a whole.
- **Fix.** After a last `Full`, each write of the group runs alone.
- **Test.** The regression case `large_write_fails_small_writes`.
- **Cost.** Not measured.

## live-peer-gets-no-second-copy

**A peer in one long live session was never offered a second copy.**

**Found by** an independent model tester of the core.

**How it showed.** The only holder of an archive's own transaction was revoked, and no session began afterwards. When the archive lost its disk 20 days later, the transaction was lost.

**Cause.** Only a session's first poll made an offer.

**Fix.** A live session offers further entries without a holder once an hour. No message confirms these, so the archive still assigns a holder in the next new session.

**Test.** `regressions/safety/live_peer_gets_no_second_copy.py`.

**Cost.** One offer an hour for each live peer, while any entry lacks a holder. The first version limited it to 4 KiB on every link, so a tester of the fix lost a longer transaction.

## log-uses-up-reserve

**The write-ahead log took the whole reserve, and every later write was refused.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** With 1 MiB free, writes failed after 247 small draws, although the database had 40 kB.
- **Cause.** A checkpoint waited for 4 MiB of log whatever the free space, and then had no space itself.
- **Fix.** While the disk is full, a checkpoint follows each commit.
- **Test.** The regression case `log_uses_up_reserve`.
- **Cost.** Further syncs for each commit on a full disk. Not measured.

## long-paths-block-archive

**K63: a conflict of moves through 1,500 boards blocked the archive.**

**Found by** an independent model tester of limits and load.

**How it showed.** No meeting completed for minutes.

**Cause.** The repair repeated all 1,500 keys on each board, was dropped for its size, and was built again for each due slot.

**Fix.** It is [sparse](sessions.md#large-repair-dropped), so its size is linear. A due slot that an earlier entry has repaired is skipped, and a task's slots and fields are found by binary search.

**Test.** `long_paths_block_archive`.

**Cost.** Not measured.

## loss-marker-outlives-refill

**After one loss of entries, each rebuild of an archive forgot empty boards.**

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** An archive fetched damaged entries again. After a later rebuild, a join of a tablet's empty board waited for that tablet. 0.4.0 does so after any rebuild.

**Cause.** `store/lost-entries` was not removed once the entries were back.

**Fix.** The first flush whose log has every visible and archived entry removes it. A rebuild from that log then shows no board as empty that the archive did not already show so. While boards that an earlier rebuild has omitted are still unnamed, the file lists those instead.

**Test.** `loss_marker_outlives_refill` and `unreturned_board_keeps_loss_marker`.

**Cost.** Two subset checks before each flush of an archive. Not measured.

## memory-archive-serves-no-editor

**An archive without disk space served no tablet that had an edit.**

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** None of 40 tasks reached such a tablet in 10 meetings. They reach it if it has no edit.

**Cause.** A store in memory refuses every write, and an archive ended a meeting when it could not store a delivery. An intact archive on a full disk did the same.

**Fix.** It goes on serving, as a full tablet does, and assigns no further second copies. It ends the session after 5 s without a request, or once it has space. It also does if the peer reports archived entries that it cannot record, since it would date its boards as current.

**Test.** `memory_archive_serves_no_editor` and `full_archive_serves_no_editor`.

**Cost.** Such a meeting ends 5 s later, and still incomplete. The archive receives the upload that it discards.

## memory-tablet-cannot-restart

**A tablet without a database did not start on a full disk.**

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A tablet was rebuilt in memory and deleted its damaged store. With 0 free bytes, its next start failed.

**Cause.** A rebuild replaces the first page of the damaged database, also of a missing one, before it can fall back to memory.

**Fix.** Without a database and a write-ahead log, it writes no page and reads no row. With a log, it goes on if the page does not fit, and reads the log's pages without SQLite.

**Test.** `memory_tablet_cannot_restart` and `missing_database_with_log_cannot_start`.

**Cost.** None.

## mirror-outage-loses-commits

**A recovery took a short, unreadable mirror as empty.**

**Found by** an independent model tester of the fixes of the store.

**How it showed.** Reads of a mirror of at most 8 KiB failed during the start that found a damaged write-ahead log. Ten acknowledged draws were gone, also once the mirror was readable again. A running node lost its own damaged log entries in the same way. 0.4.0 has neither bug.

**Cause.** The [fix for bad sectors in short files](storage.md#bad-sector-in-small-mirror) reads their failing pages as zeros, so the recovery finished without their records.

**Fix.** A recovery, and the removal of the device's own damaged entries, fail unless most pages of the mirror are readable, whatever its length. The next attempt repeats them.

**Test.** `mirror_outage_loses_commits` and `mirror_outage_loses_damaged_entries`.

**Cost.** If the store is damaged while a short mirror has a lasting bad sector, the recovery keeps failing, as with a [mostly unreadable long one](storage.md#unreadable-mirror-is-kept).

`bad_sector_in_short_mirror_blocks_recovery` shows the node that does not start. It is [fixed](../decisions/second-copies.md) in 0.6.0.

## no-start-on-full-disk

**K46: a node did not start on a full disk.**

- **Found by** an independent model tester of storage.
- **Symptom.** Once the reserve was used up, each start failed, so nothing could be read.
- **Cause.** SQLite deletes its `-shm` file at a clean stop, and needs 32 KiB for it at a start.
- **Fix.** If that fails, the store opens with SQLite's `unix-excl` VFS, which keeps that index in memory.
  A stop keeps the space of `api-address`, without which clients could not find the node.
- **Test.** The regression cases `no_start_on_full_disk` and `no_api_address_on_full_disk`.
- **Cost.** In such a run no other process can open the database.

## no-start-without-free-inodes

**A node did not start without a free inode.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After a clean stop, each start failed with "unable to open database file".

**Cause.** SQLite deletes the write-ahead log and its index at a stop, and could not create them again.

**Fix.** `store/spare` keeps an inode for the log, and the index is then kept in memory.

**Test.** `no_start_without_free_inodes`.

**Cost.** One empty file.

## rebuild-discards-intact-boards

**A rebuild discarded boards that the running node had intact.**

- **Found by** an independent model tester of storage. The manual listed it as a limit.
- **Symptom.** Damage anywhere outside a run of entries, even in old history, left a tablet's boards `joining`, and an archive's boards
  without all that followed the lost entries.
- **Cause.** A rebuild always started from an empty state.
- **Fix.** A running node writes its last flushed state and boards to the new store, with an empty log that the salvage then fills. An
  archive whose log has a gap tells a stale tablet to take snapshots, and a tablet asks again for lost unarchived entries also without
  relaying.
- **Test.** `a_tablet_that_loses_its_log_keeps_its_boards_and_regains_custody`,
  `an_archive_that_loses_its_log_serves_snapshots_in_place_of_it` and
  `a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log`.
- **Cost.** Not measured.

### Damage that a start finds

- **Symptom.** Joined boards were `joining` until a meeting, and a board that the tablet had created could block that join (K59).
- **Cause.** Those boards came from snapshots, so the log does not determine them, and only the database had them.
- **Fix.** Each flush of a tablet appends the changed slots and the growth of the cuts to the file `board-mirror`. A rebuild continues from its last whole update, as a
  running node does from memory. A damaged write-ahead log that has lost received data causes a rebuild too. A second copy of the state row alone would have left
  damage to a board's row, to the journal or to the whole file.
- **Test.** `joined_board_unavailable_after_rebuild`, `rejoin_blocked_by_created_board`, `rejoin_blocked_by_written_board` and `tests/node/board_mirror.rs`. The model test also rebuilds tablets from it.
- **Cost.** The file, and a third sync for a commit that follows received data. The median of 400 sequential HTTP commits was 1.4 to 2.0 ms, against 1.7 ms before
  (two runs each, overloaded machine). With 720,000 writers the file has 16.9 MB of a 25.4 MB directory, and a start that rebuilds from it takes 1.0 s (one run).

## rebuild-discards-intact-entries

**K12: a rebuild discarded intact entries and reported success.**

- **Found by** independent model testers of storage and of field use.
- **Symptom.** An archive was empty after a rebuild that lacked space, had one failed read, or had one wrong byte in the header. A
  damaged tablet without free space did not start.
- **Cause.** `Full` ended the salvage as a success, and every error of the damaged store read as "no rows". Long steps over damaged
  pages also passed intact rows.
- **Fix.** A row is skipped only if it is damaged or on a bad sector. Any other error fails the start and keeps `salvage/`, and so does
  a full disk on an archive. The header and the schema are replaced before reading, the old reserve is freed, and a long step is
  retraced. A tablet without space for two stores
  copies the entries later.
- **Test.** `a_damaged_first_page_hides_no_entry_of_an_archive`, and the regression cases `archive_rebuild_on_full_disk`,
  `archive_rebuild_on_small_disk`, `failed_read_during_rebuild` and `tablet_rebuild_on_full_disk`.
- **Cost.** Not measured.

## rebuild-hides-next-write

**The first write after a rebuild was acknowledged but not shown.**

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A store in memory moved back to the disk. The next draw was durable, but reads had the old count and its id gave 404, until the next commit.

**Cause.** A flush publishes if the commit count has changed, and the last published count was that of the old store.

**Fix.** Every rebuild of a running node takes the count of the new store.

**Test.** `rebuild_hides_next_write`.

**Cost.** None.

## rebuild-in-memory-never-frees-damaged-store

**A rebuild in memory never freed the damaged store.**

- **Found by** an independent model tester of the storage fixes, before any release had them.
- **Symptom.** A damaged tablet whose boards exceeded its reserve refused every write until an operator freed space, although an archive had all that `salvage/` held.
- **Cause.** Only a store on disk could delete the damaged one.
- **Fix.** If the damaged store has no entry that the tablet must keep and the mirror lacks, the rebuild deletes it and tries the disk again.
  With such an entry, which includes unarchived relay data, the tablet still only reads and uploads until space is freed.
- **Test.** The regression case `rebuild_in_memory_never_frees_damaged_store`.
- **Cost.** Not measured.

## rebuild-needs-free-space

**After damage on a full disk, an archive did not start, and a tablet refused writes.**

**Found by** independent model testers of storage, whose [other finds](storage.md#damaged-tablet-on-full-disk) there are fixed.

**How it shows.** An archive without space for a second store exits until space is added. A tablet only reads and uploads until then, if its damaged store has another device's unarchived entry and its boards do not fit in the free space. Nothing is lost.

**Cause.** A rebuild fills a new store beside the damaged one, which can have the last copy of an entry.

**Fix.** An archive builds its store in memory, as a tablet does. It answers reads, acknowledges no upload, and moves to the disk once that has space. A tablet appends the entries that it must keep to its mirror, syncs that, and then deletes the damaged store.

**Cost.** The [memory for that store](storage.md#large-damaged-archive-cannot-start).

**[Fixed](../decisions/second-copies.md) in 0.6.0.** A tablet without space for a copy of those entries still refuses writes. Freeing the damaged file while it is read is unsafe: its pages are in no order, and a crash would lose the rest.

**Test.** `damaged_archive_without_space` and `damaged_full_tablet_refuses_writes`. `damaged_full_tablet_with_large_custody` is an expected failure.

## rebuild-reports-archived-board-as-unshared

**After a rebuild, status counted an archived board as known to no peer.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** `unshared_board_count` was 1, although the board's transaction was `archived`.

**Cause.** The board mirror lacked that set, so a rebuild assumed every active board that the tablet had created.

**Fix.** The board mirror has the set.

**Test.** `rebuild_reports_archived_board_as_unshared`.

**Cost.** One short update when a peer confirms a new board's name. Not measured.

## rebuild-unpins-archive-entries

**K24: after a rebuild, a tablet evicted the second copy of an archive's entries.**

- **Found by** an independent model reviewer of the design.
- **Symptom.** The later loss of the archive's disk lost an `archived` transaction.
- **Cause.** `pinned_dots` was only in the state, which the rebuild discarded.
- **Fix.** The pinned ranges are mirrored, and restored before the entries are salvaged.
- **Test.** `a_rebuilt_tablet_still_keeps_the_second_copy_of_an_archives_entry`, and the regression case
  `rebuild_unpins_archive_entries`.
- **Cost.** Not measured.

## rebuild-without-reserve-deletes-custody

**A first fix of rebuilds on a full disk deleted the last copies of entries.**

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** With the reserve used up, the tablet deleted the damaged store, and exited because the new one did not fit.
- **Cause.** To reuse its space, the rebuild held the entries only in memory.
- **Fix.** A damaged store is deleted only after each of its entries is in the new store or known to be archived. A removed database is
  moved back in parts, which needs no free space.
- **Test.** The regression case `rebuild_without_reserve_deletes_custody`.
- **Cost.** Not measured.

## rebuilt-relay-cannot-join

**A rebuilt relay joined no board, and its commits were held back.**

**Found by** an independent model tester of the operator's tools and storage, before any release had it.

**How it showed.** A device without boards lost its database while it carried an unarchived draw. Its joins and its own later commits waited for that draw's author.

**Cause.** The board mirror leaves out a gateway's boards, but keeps its visible cut. `publish_lost_entries` then made the lost entries of that cut a dependency, although no client had seen them.

**Fix.** A device without active boards lowers its cut to what is archived or still in its log, if that contains its dependencies. A rebuild does so at once. A gateway that has kept its boards does so after its next meeting.

**Test.** `rebuilt_relay_cannot_join`.

**Cost.** One walk of the unarchived entries after a rebuild. Not measured.

## rebuilt-tablet-shows-unlisted-loss

**A rebuilt tablet waited for a lost transaction that no archive listed.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A tablet showed a destroyed author's unarchived draw, and lost its database. It could then join no board and finish no rebase. The archive listed nothing as missing, and refused the write-off.

**Cause.** A rebuild keeps the visible cut, also where the log has lost its entries. An archive learns of an unarchived entry only from another that depends on it.

**Fix.** After a meeting that has not returned such entries, the tablet commits one empty entry that depends on them all. It travels like any other, also through relays and to release 0.4.0, and the archive lists what it lacks.

**Test.** `an_archive_learns_of_the_lost_entries_that_a_tablet_shows`, and the regression case `rebuilt_tablet_shows_unlisted_loss`.

**Cost.** That entry counts as unarchived until the lost ones return or are written off.

## recovered-tablet-refuses-writes

**A recovered tablet refused all writes, for days or for good.**

**Found by** an independent model tester of the fix for the [order of commits after a rebuild](storage.md#commit-order-after-rebuild), before any release had it.

**How it showed.** One damaged byte after a full disk stopped all writes until the next meeting. If the lost past was on a board that the tablet had left, meetings without relay data never ended that. Without an archive,
nothing named the transactions to write off.

**Cause.** Every device refused writes while it lacked the causal past of its own recovered transactions.

**Fix.** That is undone for tablets: a crew that cannot write is worse than one commit that does not follow an earlier one. An archive asks for every entry and lists the missing ones, so it still refuses.

**Test.** The regression cases `one_damaged_byte_on_full_disk_blocks_writes`, `past_on_left_board_blocks_writes` and `status_omits_past_that_blocks_writes`.

**Cost.** `commit_after_loss_of_board_mirror` failed until 0.6.0.

## recovery-forgets-revocations

**K4: a recovery forgot revocations.**

- **Found by** independent model testers of storage and of the design.
- **Symptom.** After a rebuild or damage to the write-ahead log, a revoked tablet synced, read and wrote again.
- **Cause.** Notices were only in the database. Each caller added its own mirror records, so whatever had no such call had no second
  copy.
- **Fix.** `RecoveryState` lists what entries do not determine: notices, names, the replica set with hidden and retained boards, and
  pinned dots. Each flush mirrors its difference from the last one, and the same function completes the mirror at a start.
  `commit-count` now carries the format version, so the first start after an upgrade completes the mirror of an earlier release. A
  store that is damaged before that start still loses its notices until a peer sends them.
- **Test.** `a_recovery_keeps_revocations_and_counts_a_reissue_once`, `notices_outcomes_and_created_boards_survive_each_recovery`, and
  the regression cases `revocation_after_rebuild`, `log_damage_forgets_revocation` and `damage_after_upgrade_forgets_revocation`.
- **Cost.** Not measured.

## relay-data-blocks-pending-salvage

**Relay data kept the causal past of a tablet's edits in its damaged store.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** After a rebuild on a full disk, complete meetings delivered neither one small entry nor the draw that followed it.
- **Cause.** The salvage copied nothing until all unarchived entries fit, relay data included.
- **Fix.** If they do not all fit, it copies the own and pinned entries, those on the tablet's boards, and their causal past.
- **Test.** The regression case `relay_data_blocks_pending_salvage`.
- **Cost.** Not measured.

## repeated-backup-is-nested

**A second backup by the manual went inside the first.**

**Found by** an independent tester of the operator's tools, by reading.

**How it showed.** `cp -a` into an existing directory nests the copy, so a restore would bring back the first backup.

**Cause.** The command named one fixed destination.

**Fix.** Each backup gets a directory of its own.

**Test.** None: the fault was in the manual.

**Cost.** None.

## repeated-shutdown-overwrites-link-counts

**Releasing a stopped node overwrote a later run's link counts.**

**Found by** an independent model tester of the clients.

**How it showed.** The counts fell when the old object was collected.

**Cause.** Each call of `shutdown` saved them.

**Fix.** Only the first does.

**Test.** `test_bindings.py`.

**Cost.** Not measured.

## restart-freezes-board-mirror

**After a failed rewrite, the board mirror got no updates.**

**Found by** an independent model tester of the fixes of the store.

**How it showed.** A tablet restarted on a nearly full disk, received three transactions, and lost its database. The rebuild lacked them, although their update would have fit.

**Cause.** The file lacked the last updates, and the disk did not count as full, so the start tried to write it anew. That did not fit, and only a full disk made a start continue the old file.

**Fix.** The file is also continued from its last state after a failed rewrite.

**Test.** `an_outdated_board_mirror_gets_updates_after_a_failed_rewrite`.

**Cost.** One more decoding of the file after such a failure; not measured.

## restart-keeps-board-mirror-growth

**After a restart on a full disk, the board mirror kept the reserve's space.**

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** A write of 50 kB was refused beside 4 MB of growth.

**Cause.** The [offset at which the growth began](storage.md#damage-on-full-disk-shows-older-state) was only in memory.

**Fix.** Each update on a full disk starts with a marker, from which a start finds that offset.

**Test.** `restart_keeps_board_mirror_growth`.

**Cost.** One short record per such update, and another pass over the file at a start. Not measured.

## restart-on-full-disk-forgets-revocation

**A node without free space forgot a new revocation when it restarted.**

- **Found by** a model fixer of storage, as the remainder of an earlier fix.
- **Symptom.** After a restart, the tablet sent its edits to the revoked device.
- **Cause.** A revocation that the store could not take was kept only in memory.
- **Fix.** The node also creates the empty file `revoked-INDEX`, which needs no data block, and reads those names at each start. If the file system cannot
  even create an empty file, the node logs that, and the revocation lasts until it stops.
- **Test.** The regression case `restart_on_full_disk_forgets_revocation`.
- **Cost.** One listing of the data directory per start. Not measured.

## rolled-back-file-system-repeats-index

**After a rollback of the whole file system, `enroll` repeats an index.**

**Found by** the fix for a [restored fleet directory](storage.md#init-erases-register), which left it.

**How it shows.** The devices that were enrolled after the snapshot share their indexes with the next ones. Deleting `fleet/next-index` after the rollback prevents that.

**Cause.** A rollback keeps the inodes and times by which `enroll` recognizes a copy.

**Why it stayed in 0.5.0.** The directory is then exactly as it was before the lost enrollment, so no rule that depends on it can choose another index. Only a random index for every enrollment could, or for each after a reboot or a pause.
Indexes would then not be consecutive in plain use, which the tutorial shows and the encoding of cuts saves bytes by.

**Test.** `rolled_back_file_system_repeats_index`, which [a token in memory](../decisions/device-indexes.md) has fixed.

## second-copies-fill-gateway-windows

**Further copies of an archive's transactions filled a gateway's satellite windows.**

**Found by** an independent model tester of the fix that added [second holders](answers.md#holder-and-archive-restored-within-days), before any release had it.

**How it showed.** A gateway with a daily quota of 100 kB downloaded 2.6 MB in 8 hours, although a second archive stored those transactions.

**Cause.** Every entry got two holders, of any length. Also, another archive became a holder only at the start of its next session.

**Fix.** Only the entries of a holder that meets just relays get a second one, and on an uplink only short ones. Each inventory of another archive makes it a holder of what it shows.

**Test.** The regression case `second_copies_fill_gateway_windows`.

**Cost.** None.

## second-copy-of-archive-entry-not-renewed

**K24: after a restore, nothing renewed the second copy of an archive's own entries.**

**Found by:** an independent model tester of operations.

**Symptom:** A gateway was restored and caught up. Weeks later the archive lost its disk, and with it a draw that it had
committed.

**Cause:** Only the first receiver knew that it kept that copy.

**Fix:** The archive records the holder of each of its entries, and tells that device in every session. The holder pins them, and
fetches those that it lacks, also through relays. Entries without a holder are offered to the next relaying peers: those of a
device that is revoked or has not been met for 14 days, of an earlier release, or of an archive that has refilled. An independent
model tester broke the first version three ways: offers of any size filled uplinks (`progress/assigned_copies_fill_uplink`), a
holder was recorded before it stored anything (`safety/assigned_holder_never_stores_copy`), and one that never returned stayed
recorded (`safety/restored_holder_behind_gateway`). An offer on an uplink now has at most 4 KiB, except for
one entry an hour to a gateway (`safety/large_copy_not_renewed_on_uplinks`).

**Test:** `safety/restore_drops_only_copy_of_archive_entry`, and `tests/meetings/refills.rs`.

**Cost:** A few bytes for each range of entries, in the archive's state and in each session of its holder. Not measured.

## second-rebuild-shows-empty-boards

**A second rebuild showed an archive's lost boards as empty.**

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** After a lost database and then a damaged state, the archive showed each board whose entries had not returned as empty and current, and served it so.

**Cause.** The [fix for boards without entries](storage.md#archive-rebuild-forgets-empty-board) proved only that the latest rebuild had lost nothing.

**Fix.** An archive creates `store/lost-entries` before a recovery, and before it drops a damaged run. Only a rebuild that finds every entry of a store without that file removes it, and restores empty boards.

**Test.** `second_rebuild_shows_empty_boards` and `rebuild_after_dropped_run_shows_empty_board`.

**Cost.** After one loss of entries, every later rebuild leaves out the boards without entries until a peer names them.

## second-start-without-inodes

**Without free inodes, a node started only once.**

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** The second start failed if another program had taken the inode that the stop freed.

**Cause.** The [first start](storage.md#no-start-without-free-inodes) used the inode of `store/spare`, and nothing created that file again.

**Fix.** A stop creates it directly after SQLite has deleted the write-ahead log. Another program can still take the inode between the two.

**Test.** `second_start_without_inodes`.

**Cost.** Not measured.

## slow-disk-makes-link-uplink

**A slow disk made a fast link an uplink.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** After two short meetings with disk syncs of 300 ms, a relay stopped downloading the fleet's history, also once its disk was fast again. A crew behind it missed an edit.

**Cause.** [A fix](sessions.md#small-meetings-never-measure-uplink) added up the delays of short sessions, in which a disk sync looks like a slow link.

**Fix.** That fix is undone.

**Test.** `slow_disk_makes_link_uplink`.

**Cost.** Small meetings measure an uplink only at a satellite's round trip.

## sparse-restore-has-no-reserve

**A tablet that was restored from a sparse copy had no disk reserve.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a full disk it refused 100 of 100 small commits, and kept 20 MB of relay data. 0.4.0 has it too.

**Cause.** A start took the length of `store/reserve` for allocated space, although the copy had only holes.

**Fix.** A start counts only the allocated bytes, and so allocates the rest.

**Test.** `sparse_restore_has_no_reserve`.

**Cost.** None.

## stale-commit-count-hides-log-damage

**K15: a stale `commit-count` hid damage to the write-ahead log.**

- **Found by** an independent model tester of storage.
- **Symptom.** Acknowledged draws were gone although the mirror had them.
- **Cause.** Revoking a failed recovery commit lowered the count, and a run without commits never raised it after a power loss.
- **Fix.** A recovery first syncs a count that no database reaches, and replaces it only at its end. Completing the mirror writes the
  count, and the mirror has a synced one of its own.
- **Test.** The regression cases `failed_sync_during_log_recovery` and `log_damage_after_idle_run`.
- **Cost.** Not measured.

## truncated-mirror-reverts-replica-set

**A first fix of the mirror took its truncation for lost commits.**

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** After an earlier rebuild, a truncated mirror made the tablet leave a board that it had joined since.
- **Cause.** The mirror then ended with a higher commit count of the replaced database, so its outdated replica set was restored.
- **Fix.** `commit-count` has the mirror's length, and only counts beyond it are compared. It is synced at the end of a recovery and
  whenever the mirror is completed or trimmed.
- **Test.** The regression case `truncated_mirror_reverts_replica_set`.
- **Cost.** Not measured.

## unreadable-mirror-is-kept

**A mostly unreadable mirror was never replaced.**

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** The first 16 KiB of a small mirror were unreadable. After later damage to the state, every start failed. 0.4.0 has it too.

**Cause.** The copy to a new file reads the old one, which fails unless most pages are readable.

**Fix.** If three reads fail with `EIO` while `identity.pem` stays readable, the node writes the mirror anew from the database. A store in memory does not, since it is no durable copy.

A start that finds both files damaged at once still fails and changes nothing: it cannot tell that from an outage.

**Test.** `unreadable_mirror_is_kept`.

**Cost.** The new mirror lacks the device's archived transactions.
