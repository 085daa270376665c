# Tablets behind relays stayed blocked without end

**Found by** independent model testers of 0.5.0, and a reviewer of the promises.

| how it showed | cause | test |
|---|---|---|
| A partitioned tablet lacked a holder's edit after 30 round trips. | The relay kept a later snapshot of one board, and the tablet needed the holder's older set. | `later_snapshot_in_relay_blocks_holder`, `stale_mate_passes_later_snapshot` |
| A crew with fast clocks stayed stale behind relays of 60 kB. | Not traced. The snapshots of the crew's boards do not fit such a relay together. | `skewed_clock_keeps_crew_stale` |
| A stale crew stayed stale behind a gateway with room for one board. | The gateway kept a board that a join waited for. | `small_gateway_serves_stale_crew` |
| An edit never passed a relay with less room than one entry of its unarchived past. | Relays took entries only whole. | `large_past_passes_small_relay` |
| A join never passed a relay with less room than its board. | Relays took snapshots only whole. | `meetings/fallback.rs` |

**Fix.** One rule for all, the [fallback](../../decisions/fallback.md): a tablet without progress states its need, one source writes a bundle, and relays carry that unread and in parts.

**Cost.** Nothing while no tablet is blocked. [The decision](../../decisions/fallback.md#measurements) has the bytes of a simulated fleet.

## Still open

**`edit_waits_for_unstored_board`** demands the edit after two round trips without a pause. The tablet [must hold the large entry](../../decisions/delivery-limits.md#an-unarchived-past-on-another-board), which has 37.5 kB
of entropy, and two trips carry at most 40 kB. So a format could pass only if the author filled the whole relay with pieces before any tablet had asked. That is no proof, and the case stays an expected failure.
It is now a delay: with daily round trips the edit arrives in the eighth.

**`blocked_join_fills_small_gateway`** allows 15 round trips, and the crew [takes about that or more](../../decisions/fallback.md#measurements): 15 to 19 in seven runs of the final rules.

**`join_overtaken_by_catch_ups`.** [Its proof](../../decisions/delivery-limits.md#a-join-that-another-path-overtakes) holds for the fallback too: each bundle that the courier carries predates the transaction
that the joiner has just shown. Only a leader that downloads another board despite `"relay":false`, or a joiner that withholds its crew's edits, could pass.

**`crew_mate_lacks_unchanged_board`.** No code was tried. Neither tablet has both boards at the later cut, so there is no source. The stall lasts until round trips reach an archive or another holder of both.
