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
- A written-off move, delete or value stays if a repair or a later move may have copied it. The rest of its transaction does not, so this is a weakness of write-offs.
- After any write-off, causal order is not checked, since the lost entry can be a repair that no client has seen.

## Left

The model has no earlier release, acceptance or damaged store. Above the default seeds, about 1 in 700 with all triggers failed; those that were read had a write-off, and a lost move
that is not listed or a written-off move that stays.
