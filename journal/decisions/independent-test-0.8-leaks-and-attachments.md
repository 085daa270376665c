# Independent test of 0.8: restricted boards, attachments and offers

> Real nodes showed one leak, one new loss, six gaps in the safety of attachments and an export that overwrote any file. Offers held. The checker's corrections hide no engine fault that I could find.

The tester wrote none of this code, apart from the two fixes named below. Each find is a case in `regressions/` with a control. The tests ran on debug builds near `70d88c86`, and most again after the fixes.

The last case first passed in 5 of 20 runs. Both generations were then of one second, which leaves their order random. It now waits a second before the restore.

## Finds

| case | promise | cause | state |
|---|---|---|---|
| `safety/import_publishes_added_row_of_renamed_board` | An import never creates an open board from restricted data | A row without `board_id` was compared only with the device's present names. The warning also advised clearing the other rows' ids. | Fixed by the tester |
| `safety/restored_snapshot_reuses_attachment_field` | A restore loses nothing. 0.7.0 passes. | The field's prefix came from the lineage, which a snapshot keeps across a reboot. | Fixed by the tester. It costs a column for each boot in which a device attaches a file. |
| `safety/upgraded_tablet_misses_restore_through_relay` | A restored archive regains each attachment | A first generation from a relay voided nothing, and was no longer new in the meeting with the archive. | Fixed in `a19f44ee` |
| `safety/meeting_without_attachments_hides_restore` | No device evicts the last copy | `skip_attachments` also skipped the generations. | Fixed in `a19f44ee` |
| `safety/own_reference_on_left_board_is_withheld` | A referenced file is sent | Only the shown boards' references counted. | Fixed in `a19f44ee` |
| `progress/courier_brings_no_attachment_between_archives` | A request lasts until it is answered | No relay stated an archive's request to another archive. | Fixed in `a19f44ee` |
| `progress/bundles_return_no_restricted_attachment_to_archive` | A restored archive regains each attachment | It cannot read the reference, and an archive ignores another's generation. A reply could list the archived ids, which the restored archive then requests. | Open |
| `safety/export_replaces_bundle_and_identity` | No export overwrites a file that is not its own | `export --output` replaced any file. | Fixed in `f9875401` for bundles, and for data and fleet directories |
| `safety/old_reply_confirms_attachment_after_restore` | A restored archive regains each attachment | A first generation keeps the ids of unarchived additions, and an import checks a file's generations only for the bytes that it stores. `void_outdated_confirmations` should also get the ids that the file has newly confirmed. | Open |

Three items that `journal/bugs/0.8` lists as left are bugs, and are now expected failures: `safety/revocation_through_outdated_node_keeps_grant`, `safety/outdated_directory_grants_revoked_device` and
`answers/status_counts_withheld_board_as_active`. The others have no case: nothing identifies a file without a group, a revoked tablet gets no news by design, and columns break no promise.

## What held

| subject | workload | check |
|---|---|---|
| Restricted boards | 20 random histories of 70 steps on 7 nodes: grants, withdrawals, restored archives and fleet directories, kills, cut meetings, old and foreign bundles | No plain value, name or alert in any store, log or bundle, or in the answers of a device that never had the grant. No U+FFFD or sealed text. In the end each member reads every accepted write. |
| The withheld first flight | 1 and 500 mixed transactions, five kinds of meeting, to an archive and a relay | One meeting delivers them all. |
| Exports with a group | Ten group names with separators, quotes, formulas and outer spaces, as CSV and JSON Lines | Each import finds its board. |
| Attachments | 24 random histories of 40 steps: one or two archives, restores, kills, cuts and old bundles, without evictions. The final delivery is direct, through a relay, or by bundles. | Each archive has each file's bytes, no count stays above 0, and no file has a plain name or content. |
| Damaged files of an archive | Seven kinds, with and without a restart | The backup fails, the file counts as missing, and it returns. |
| Backups | 60, while two live tablets add 710 files and evict | None fails. |
| The upgrade | Stored attachments and bundles of 0.7.0, after a kill | They import, and are confirmed. |
| Offers | Crews of 3 to 5 with stalled links, chains of four offers, large entries, bursts, tablets that do not relay, and a killed source or offerer; three runs with five writers | Each live mate shows each edit, within 0.7 s in these runs. |

After the fixes, on `4482a5b7`, I repeated the 44 random histories, the damaged files and the offers, with the same results. These are few histories. I ran no browser, no revocation under random faults and no full disk.

## Leads without a case

- A restored tablet's `bundle export` replaces its own earlier bundle, although that can hold the only copy of the edits that the restore lost. `--reply` also replaces a later bundle of the requester than the imported one.
- Between archives, a reply answers the request for a reference only after ten minutes or a restart, so a first round trip can be wasted.
- After a new generation, a tablet with a full budget refused files until a relay's first round trip, and then gained room for one file in each. The relay's own budget was full too.

## The changed tests

I compared the lists of `seeds`, `lead`, `format`, `leaks` and `attachments` with `git diff b1624f98 ac69b7ca`. Each of their changes is listed, and is as strict as before or belongs to a deleted mechanism, with these remarks:

- `frames.hex` is deleted, so nothing pins protocol 8 until its bytes are frozen again.
- `live_archive_asks_for_only_32_attachments` no longer restores the archive. Its 32 open requests and its check are the same.
- `invalid_input` now skips every path that contains `/v1/blob`, which is wider than the one new endpoint.

The lists of `repairs`, `relay` and `deltas` came later, and I have not checked them. They have the other changes in that diff: three tests of `meetings/repairs.rs` that were deleted or rewritten, a changed assertion in `a_tablet_writes_no_repair_that_the_rest_of_its_download_has`,
the set-ups of `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` and `session/alerts/tests.rs`, the count of the gateway in `tablets_repeat_repairs`, the mutants of repairs, and
the item model's choice of tasks only, which changes nothing in workloads without counters.

### The four simulator seeds

All four fail on 0.7.0 and pass on main. That proves little, since main's protocol gives each seed another history. I did not repeat the author's run of the new checker on the old engine.
Instead I ran real nodes in the region that the checker now excuses:

| excused by | workload | 0.7.0 | main |
|---|---|---|---|
| Room for a refill | 1,080 lost entries, and a courier with 90 kB | 329 in each round trip after the request, complete after 5 meetings with the archive | The same |
| | With 30 kB | 110 in each, complete after 11 | The same |
| The size of boards | A stale tablet with four boards of 60, 112 or 180 kB in all, and a relay with 90 kB | 1, 2 to 3, and 5 round trips | 1 to 2, 2, and 5 |

So the engine progresses there as the guarantees say, and the figure of seed 270100827, about 350 entries in a round trip, is confirmed. The first two corrections are sound.
The third is sound by reading only: a relay cannot ask for an entry that it takes for intact.

The checker is weaker in two ways. It demands *no* progress from a relay without room for everything, so a livelock there passes. And it takes the time at which damage is found from the engine, so an engine that never found it would excuse itself.
A rule that each round trip through a full relay must deliver something would close the first.
