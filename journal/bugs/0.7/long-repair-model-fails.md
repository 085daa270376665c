# The long run of the repair model fails

**Open.** Found by the ignored test `devices_show_one_copy_with_every_edit_on_many_seeds`, at `9cab6615`. It was stopped after 46 minutes, within its first half, when 6 of its 16 configurations had failed.
CI runs its first 2,000 seeds. None of this was shown on real nodes, or compared with 0.6.0.

| configuration | how it shows | cause |
|---|---|---|
| `Concurrent`, `ConcurrentWithCreates` and `ConcurrentWithExpiry`, with `CoalescedSteps` | `Nondeterministic` in 3 or 4 of 300,000 small executions, such as seed 8168, and more often in the large ones | In the four seeds that were traced, a snapshot of a slot lacks the `marked_under` of its own lost move, so the copy is due for one more repair. Both show the same items. |
| `ConcurrentAcrossUpgrade` with `CoalescedSteps` | A device shows an overwritten value in seed 4294983224, and a losing copy in seed 4294983275. Seed 4294971625 is `Nondeterministic`. | Not traced. These executions start on 0.3.0. |
| Two further configurations with operations of 0.3.0 | Two translations of one entry differ. | Not traced. The assertion does not name its seed. |

**Not fixed.** No code was tried.

**Test.** That ignored test.
