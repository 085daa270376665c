# A returned snapshot misjudged which commit was the retry

**Found by** [an independent reading](../../decisions/independent-reading-0.7.md) of the `ReplacedLineage` notice, which had caused both histories.

| showed as | cause | fix | test |
|---|---|---|---|
| A returned snapshot's retry from a slow clock counted after a reboot. | The notice did not say when the lineage was replaced. | It names the last verified period, and each writer's row has the periods before its own. | `safety/slow_retry_of_returned_snapshot_counts` |
| The retry counted after a rollback and a roll forward, with right clocks. | Both starts looked like restarts. | **Open.** A test of the writers' causal order was built, and did not fix it. | `safety/rolled_forward_snapshot_makes_retry_count` |

**Cost and options.** See [the decision](../../decisions/replaced-lineages.md#second-version).
