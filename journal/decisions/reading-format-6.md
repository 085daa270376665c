# Reading store format 6

> The present types read format 6, and a thread-local flag tells them which fields it lacks.

## Problem

A script compared each type that derives `Serialize` at `24b4a28a` with its present form. The stored ones differed in seven added fields, appended variants, the base snapshots and the cause of a redirection.
More changes were under way. postcard stores no names, so one added field shifts all that follows.

## Options

| option | result |
|---|---|
| Frozen copies of the types, as for formats 3 and 5 | Rejected on paper. Format 5 takes 27 kB of source that way, and the state of format 6 has 17 parts with private fields. |
| Append the new fields after the state, as 0.5.0 did | Rejected on paper. They are also inside events and mirror records. |
| **One attribute on each added field** | Chosen. A decoder for a released format sets a flag, under which that field reads no bytes. |

The save point, each journal record and each record of the board mirror name their format, so a full disk can leave any mixture. The mirror of transactions does not, so the new cause of a redirection is an appended variant.

The price is that a forgotten attribute compiles. Only the fixtures catch it, and only for the values that they have.
