# A recovery without the current list of returned entries refuses writes

**Open.** Found by an independent model tester of the list that lets a restored tablet write after the loss of its database, on real nodes. Release 0.6.0 takes the writes, and can break causal order.

**How it shows.** A restored tablet holds back an earlier transaction of its own. After damage to one file it refuses writes with `board_joining`, until a meeting brings that transaction's past.

| trigger | cause, by reading | expected failure in `progress/` |
|---|---|---|
| The write-ahead log is lost on a full disk without a reserve. | The rebuild prefers the damaged database's older list to the mirror's. | `lost_log_on_full_disk_blocks_restored_tablet` |
| The database is missing at the first start after the upgrade. | Release 0.6.0 wrote no such list. | `upgrade_without_database_blocks_restored_tablet` |

**Not fixed.** No code was tried. The first could compare the commit counts of both copies. Preferring the mirror's list without that could take a shown entry for a returned one, and hide its past.
