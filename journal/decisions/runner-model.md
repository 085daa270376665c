# How `fleet run` plays a scenario

As of release 0.4.0, with [later changes](whole-fleet-0.7.md). [Test tools](../../docs/internals/tools.md) has the commands.

## Compressed time and real time

| | Compressed (default) | `--real-time` |
|---|---|---|
| Order | A device waits only for the devices that it meets. | Each event happens at its time. |
| A meeting | Each pair syncs when it starts, and again before it ends if either can have new data. | Each pair keeps a live session, and dials again if it drops. |
| Rate | A byte limit: the pair's equal share of the meeting's rate, or the shared link's, for its duration less three round trips. | Pairs divide the rate as they use it. |
| Round trip | Not delayed. A link below 128 KiB/s is declared metered, so nodes treat it as an uplink. | Every byte is delayed. |
| Node clocks | Set to scenario time before each step. | The system clock. |
| `catch_up_s` | Computed: three round trips, plus the bytes until current at the pair's share of the rate. | Measured, with redials. |
| Faults | Between sessions. | Also inside sessions. |

Compressed time delivers whatever a live session would, up to one meeting's length later, and each repeated sync costs
a reconnect that a live session would not. A tablet's sessions never overlap, so crew mates do not share a satellite
download, and bytes by link differ from those of `fleet simulate`.
A meeting of n devices has n(n-1)/2 pairs. Only a tablet that dials has its catch-up recorded.

An archive runs up to `--archive-sessions` (32) sessions at once where the order cannot matter. `--reorder-window-s`
also lets it overlap an uplink's session with others that are that close in scenario time, and a gateway or courier its
sessions with tablets. That speeds up a large fleet, and makes
a delay uncertain by as much: it can fall below the lower bound.

## Failures of a run

A failure is printed at once, and the rest of the run continues. The runner writes its history and then exits non-zero.

| What fails | What the runner does |
|---|---|
| A session, although its link is up | Dials up to five times, with a warning each time, then skips the session. |
| A node: it exits, or does not answer for `--timeout-s` (900) | Stops the device and skips its sessions. It has no final read. |
| Another shard: unreachable for `--shard-timeout-s` (180) | Skips all sessions with it. |

The checker does not know about skipped sessions, so they can show as undelivered transactions. A node logs a warning
with the reason when it ends a session on an error; `RIDGESYNC_LOG=warn,ridgesync=debug` logs every session.

## Shards

With at least two shards per archive, the archives get the first shards to themselves. Tablets are split
evenly: in real time in order of declaration, and in compressed time five at a time to the shards in turn. Gateways and couriers go to the shards in turn. In compressed time, two shards tell each other when a session can start and when it is
over; these messages are not authenticated, so keep the ports on a private network.

## Faults of machines

In real time shards exchange nothing but the nodes' own sessions, so you can partition them, pause them and cut their
power. Each commit is in the history before it is sent, and again once it is acknowledged. To restart a shard, repeat
its command with `--resume`. Events that it missed count as refused, and devices that are missing from `--work-dir`
return with empty disks.

- Keep `--history-dir` on a disk that the fault spares: the runner does not sync it.
- A killed shard loses the byte counts of its open meetings, so the report's traffic and metadata are too low.
- One thread drives each device. If it falls behind, it warns about each meeting that it skips.
- A shared link's rate is shared within a shard only.
- Give `--unshaped` when the network supplies the rate and the delay.
- End the scenario with fault-free meetings, also between the archives. The checker does not know about these faults,
  and does not rely on a meeting during which a device restarted.
