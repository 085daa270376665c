# Gateways that keep state

> Serving crews that never meet an archive.

## Problem

A gateway of 0.3.0 had only a log. A catch-up from it took twice the bytes of one from an archive, and it could serve neither a join nor
a stale tablet without a round trip.

## Options

| option | verdict |
|---|---|
| A role in the certificate | Existing gateways would need a new enrollment. |
| A second store for cached boards | Would repeat joining, activation, eviction and persistence. |
| **Hidden active boards on a device that has none of its own and meets an archive** | Built. Everything that maintains a tablet's boards applies unchanged. |

The boards create no dependency, and the gateway writes no repairs. Where a tablet would replace its boards by snapshots, a gateway drops them
and joins again. It takes a new board from the tablet on the local link where it can, so the uplink carries only the history after that.

## Measured

1,000 generated tablets, real processes, 20,000 B/s and 700 ms, one tablet: 139,165 B from a gateway against 148,392 B from the archive, and
9.79 s, which is 1.05 times as long.

## Failures and limits

- A gateway that met only another gateway never replaced the old snapshot that it had taken from a tablet. Both now use the same requests as a joiner.
- A gateway has no history from before it joined a board. A tablet that is further behind gets snapshots: on day 30 one took 942 kB, against
  235 kB from the archive. That diagnosis was wrong, and a gateway now downloads that history (aged-boards.md).
