# Removing the import cycle of session/

> Each exchange's messages are in `wire/`, shared state is in `channel/`, and protocol 8 has no negotiation.

## Problem

18 of the 33 modules of `session/` formed one import cycle, and `module_layers` checked only the top level.

## What moved

| move | edge that it removes |
|---|---|
| The messages of alerts, attachments, bounds, the fallback, lexicons and notices into submodules of `wire/` | `wire` to six exchanges |
| `bounds/`, `SessionLexicons` and `PostponedNotices` into `channel/` | `channel` to three exchanges |
| `Source` out of `serve` | `upload` to `serve` |

The review proposed to take the second group *out of* `Channel`. That changes signatures in many files, while other work waited for the move. Moving them *into* its module removes the
cycle, but `Channel` keeps its fields. **One owner for each exchange is still to do.**

`replica/` keeps a cycle of seven modules: storing an entry indexes its request, which can find a duplicate and append a further entry. No move removes that, so the test only keeps it from growing.
`Delivery` still has its older variants. New exchanges have one each.

## Protocol 8

It refuses earlier peers in the handshake, as 6 and 7 did. So codec negotiation, `Hello::features`, and the skipping of unknown messages never served a peer, and are deleted.
The bundle format had used the protocol's version. It has its own now, and stays at 7. [The changed tests](changed-tests-0.8-lead.md) name one pin to restore before the release.
