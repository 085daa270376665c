# The first landing of 0.8

> What is on, what is off, what the checks found, and what comes next. The main job was not measured at full size.

## State

| part | default | state |
|---|---|---|
| [Format 7](freezing-format-7.md), [the layers of `session/`](session-layers.md), `.ci/run quick` | | Done. Tests do not yet declare a link's class, and two weakened cases are not restored: `log_mirror_keeps_space_from_checkpoint` and `slow_retry_counts_after_file_sync`. |
| [Epochs](epochs.md), [deltas](deltas.md), [their codec](delta-codec.md) | Off | They work on real nodes in all three modes. With 32 tablets an archive took half of the CPU, about the same bytes, and 2.3 GB instead of 1.8. That is 0.58 CPU s for each tablet, and the target needs 0.15. No independent test yet. |
| [Derived repairs](derived-repairs.md) | On | 1,273 entries instead of 8,300 with 200 holders. The count still grows with the holders. |
| [Relaying by demand](relay-demands.md) | On | Four times the fleet cost a tablet 1.26 times the bytes instead of 3.5, before the last fixes and with a tenth of the allowance. Few rules were deleted. |
| Leaks, attachments | On | [Tested independently](independent-test-0.8-leaks-and-attachments.md). Bundles are still unencrypted by default, and a revoked tablet cannot hand in its edits. |
| Several archives, the tie rule, roles, lists, Windows | | Not started |

**The core grew** from 80,242 to 94,015 lines, and `session/` from 21,777 to 24,421, without the files of tests. Transfers and deltas both exist until the default changes.

## Decisions

- **Gateways write no repair.** That saved a further third of the repairs, but [made edits depend on the gateway's cache](../bugs/0.8/gateway-repair-adds-dependencies.md). The simulator had shown it in seed 483053, and the first reaction was to teach the checker to excuse it.
  Both are undone.
- **The allowance can be overdrawn** by what is in flight. A `byte_limit` in the request would bound that, but it truncates the oldest history, so a demand would no longer be served whole. It needs a limit that ends the response instead.

## Failures of CI before the last engine change

The first full run was on 2e0daf5c, at a load of up to 170.

| failure | cause |
|---|---|
| Audit `round-trip-over-gateway` | [A demand was lost with a rejected base](../bugs/0.8/demand-lost-with-rejected-base.md). Fixed. |
| `upgraded_archive_lacks_logged_lost_move`, in 16 of 16 repeats | Derived repairs. Fixed before the run ended. |
| `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` | Derived repairs had removed its trigger, which is restored. |
| Three tests that exported two devices' bundles to one path | The new refusal. They use two paths. |
| Five cases that mount over `/dev/shm`, and in the next run the bindings' virtual environment | The target directory was under `/dev/shm`, and was then moved. |
| Console: "Edit follows its task when an earlier item takes over the id" timed out | **Not traced.** The form never showed "The item changed". The test passed three repeats on that binary, and three on 0.7.0's. Its failure should print the form's message. |

After the last engine change, one CLI test failed once by [a race that 0.7.0 has too](../bugs/0.8/closing-in-second-of-join-keeps-board.md).

## Next

1. **A regression in plain use:** [derived repairs can omit a lost move](../bugs/0.8/derived-conflicts-depend-on-arrival-order.md) from a tablet's conflicts until it meets an archive. It was traced after the engine was frozen.
   Then the list "Before the default changes" of [deltas](deltas.md#before-the-default-changes), beginning with the assembly's CPU and the versions' memory.
2. `live_crew_mates_download_same_backlog` and `crew_mate_lacks_unchanged_board`, once crews pass deltas on.
3. Repeat the simulations of relaying on this code, with the default allowance. Only about 2,000 seeds have run on it, of the 5,000 for each campaign.
4. Run the mutants of deltas, repairs and relaying.
5. **Missing measurements:** the table of where the main job's time goes, with derived repairs and demands on. The gain of demands by themselves, since their runs include derived repairs.
6. **Still to delete,** once deltas are the default: state transfers, their groups and their codec. With relays that serve state, examine `RelayFloor`, `Truncated`, the backlog rules and the lag rules again.
7. The reservations of the two independent tests: the checker demands no progress through a full relay, and `a_snapshot_with_a_lost_version_is_not_shown_after_its_notice` may not test its notice.

**Builds limit parallel work.** With eight checkouts on 32 cores, one build of the core took up to 12 minutes. `-p CRATE` changes the features, and so builds the core again. A target directory under `/dev/shm` fails the five cases that mount over that path.
