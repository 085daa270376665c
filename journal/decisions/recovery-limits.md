# What a recovery still forgets

> Which values got a second copy, and the attempts at an archive's received entries and at a tablet that has lost two files.

## Problem

Seven cases of the review of 0.6.0 lost a value that only the database had. Each had been left out of the mirror by an argument that it would return. The [list of durable values](../../docs/internals/storage.md#durable-values) replaces those arguments.
A seeded history now damages one file at a time, and compares the node with an undamaged copy. It found the lost names of peers. The seed fixes the steps, the file and the relative offset, but not the file's bytes, which have random ids.

A tablet's meetings and archive times were deliberately left out. They say how fresh its boards are, and a recovery can make those older.

## An archive's received entries

An archive that loses its database holds back its own commits that follow a received entry, until a meeting returns that: `safety/archive_without_database_hides_commit`. A commit follows all that its archive shows, so no bounded copy has its past.

| option | verdict |
|---|---|
| Show the commit without its past | Breaks Causal. |
| Mirror received entries until the next trim | Passes the tests, whose fleets are small, and helps no fleet after its first 16 MiB. |
| Mirror the whole visible log before each acknowledgement, and never trim | Built, in the commit "Try a second copy of an archive's whole log", and reverted. The case passes. |
| A second log in segments, with an index of its dots | [Built later](log-mirror.md). |

With 10,000 received entries, the third option's mirror had 1,739,574 bytes instead of 725, beside a database of 2,609,152. Five commits took 44 to 71 ms instead of 2 to 12, in one run of a development build on a busy machine.
That time could be removed, but the mirror is also read whole into memory by each recovery and each start after a kill, and it would grow with the fleet's history.

## A tablet without its database and its board mirror

Its next commit follows own transactions whose past is lost, and that past may be on a board which the tablet has created.

| option | verdict |
|---|---|
| Keep all created boards `joining` meanwhile | Not built. `safety/detached_commit_counts_once` requires writes on a board that the past does not touch. |
| **Keep those `joining` that have a held-back own transaction** | Chosen. At first it had no effect, since a tablet that knows no archive joins its created boards from the log at once. |
| Also mirror which created boards another device has written on | [Built later](../bugs/0.7/commit-hides-received-past.md). It needs a new durable set, which steps, state transfers and snapshots all update. |

Without the last, a received transaction on a created board can still be hidden if the held-back own ones are all on other boards: `safety/commit_after_loss_of_board_mirror_hides_received_past`. Boards that stay active, as after damage to both the
write-ahead log and the board mirror, have the same gap.
