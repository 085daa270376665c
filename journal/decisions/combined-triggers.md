# One model for all merge rules

**Problem.** Each merge rule had a model of its own. None combined two rules or had state transfers, and the core's model wrote no moves, deletes or request ids.

| option | result |
|---|---|
| Add the triggers to the simulator | Scenarios have no renames or imports, and its checker lets any concurrent write win. `fleet campaign --relays-only --seasons` combines the triggers that it has. Its first 200 seeds found nothing. |
| Add them to the existing executions of the core's model | Their seeds would change, and a failure has hundreds of actions. |
| **A new execution on the same network, `tests/model/combined`** | Chosen. Each action is valid in any state, so most failures shrink to 3 to 15 actions. The oracle reads only what clients can. |

## The rules of 0.5.0 fail it

Failing seeds of the first 1,000, before any merge rule was changed. Each run also had reused ids and state transfers.

| triggers | failures |
|---|--:|
| Repeated requests | 19 |
| Imports | 8 |
| Lost moves | 1, which was the oracle's fault |
| Wrong clocks | 0, and 2 of 2,000 without reused ids |
| Write-offs | 0 |
| Renames and closings | 0 |
| All | 52, of which 16 were lists of lost moves, under a stricter oracle than today's |

With the new rules and all triggers, the first 600 seeds pass. In tens of thousands of further seeds the model found a task that a write-off left pending, a written-off move
that stayed without its draw, and a write that lost to its author's earlier one from a fast clock.

## Wrong guesses

The first oracle required more than the manual promises. It now allows these outcomes:

- A lost move is unlisted if the task has left the winner's board, or if another move has the same destination.
- A move that was reissued after a later write to its source is listed as lost, although that write's author had once shown it (seed 5703).
- After any write-off, causal order is not checked, since the lost entry can be a repair that no client has seen.

## Left

The model has no earlier release, acceptance or damaged store.

The oracle once allowed a written-off version that a repair or a move had copied. Without that allowance, 18 of about the first 1,700 seeds failed, and none since [lost versions](write-offs.md#versions-that-a-repair-or-a-move-has-copied) are excluded.
Of the seeds 1646, 1808, 1842, 3199, 3493, 3539 and 7723, which had failed on earlier commits, the first failed just before that change, with an unlisted lost move. All pass with it.
