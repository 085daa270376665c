# An archive overflowed its stack on the request of a tablet without an active board

**Found by** CI, in the audit's campaign `tablet-loss` after an upgrade from 0.3.0. The directories of that run reproduced it in every
sync, and gdb showed `plan_own_reply` calling itself.

**How it showed.** The archive aborted with "thread 'ridgesync-compute' has overflowed its stack". It did so again whenever that tablet synced.

**Cause.** If snapshots are shorter than aged history, `plan_own_reply` plans again without that history. It relied on the second plan
selecting no entry. A request with an empty scope still selects the unarchived entries up to the heads of the requester's staged snapshots, and its
snapshots have 0 bytes. So over 16 KiB of such entries made every plan choose snapshots again. No upgrade is needed: a first join that is
interrupted, and continued after the retention period, is enough. 0.6.0 has the same code.

**Fix.** `Plan::are_snapshots_shorter` is false for an empty scope, and for a plan that omits the aged history already.

**Test.** `a_first_join_gets_long_unarchived_heads_from_an_archive_with_aged_history` in `meetings/retention.rs`.

**Other recursions.** The cycles in the call graph of the release binary (`objdump -d`, direct calls) were read one by one.

| cycle | depth |
|---|---|
| `Fetch::list_requests`, `Serve::cancel_stream`, `AlertExchange::receive_message`, `Decoder::apply_record`, `EventLoop::run_write_group`, `SnapshotWriter::write_chunk`, `Predicate::compare_with_bound`, the drop of `State::converted` | 2 |
| `Staging::record` and the upgrade | One level for each store format |
| `Stamp::follow_at`, `Stamp::successor` | The elements of a stamp |
| `BoardState::assign_suffixes` | The suffixes that fit in an item id |
| `State::is_lost` and the three readers of reissues in `View` | One level for each write-off of a reissue |
| The drops of `imbl` trees | Logarithmic |
| Directory walks, and the export's symbolic links | The file system's limits |
| The drop of a `Permit` | None: a refused permit is not counted |

**Cost.** One union of two cuts for each catch-up that an archive plans. Not measured.
