# The simulator's model

As of release 0.4.0. [Test tools](../../docs/internals/tools.md) has the commands.

## How a generated scenario ends

By default a scenario ends with a fault-free hour in which each device meets headquarters two or four times, so that all can
be delivered. Without an archive, holders wait up to 72 hours before they repair a task, so that hour recurs four more
times, 73 hours apart.

With `--final-relays` the ending takes 16 hours: each crew meets, then the leads of five crews, and one of those visits an
archive. The archives meet, the data returns the same way, and each device meets an archive. The repairs that this causes
are collected likewise, and each device meets an archive again. Use it to play thousands
of tablets with `fleet run`: the archives then send the fleet's history to 160 tablets instead of 4,000.

With `--relays-only` no tablet ever meets an archive. Crews meet their gateway or a courier, and with both, every second crew
meets only couriers, which meet only gateways. The scenario ends with `--final-rounds` trips of the relays from the crews to
headquarters and back. With 0 rounds it ends at an arbitrary moment, which tests the deadlines below.

## Campaigns with only relays

With `--relays-only` no tablet ever meets an archive, for 10 or 20 days and a retention period of 6 hours to 7 days. Seeds also draw
gateways and couriers that evict for their budget or are replaced, a lost archive disk, write-offs, and 0 to 4 final rounds.

## The model

| Part | Model |
|---|---|
| Meeting | Every listed pair has a session, and the device listed first dials within 20 ms. When a session ends it dials again, with a backoff from 1 to 32 s. A device's sessions run concurrently and share one `Hub`. |
| Link | Directions with queued bytes divide the rate equally, within one meeting or across a shared link. Bytes arrive half a round trip later. There is no loss and no slow start. |
| Cut | The end of a meeting or an outage drops all queued and in-flight bytes. |
| TCP and TLS | Two round trips before the first plaintext, 1,094 B of handshake, and 22 B per record of up to 16 KiB. A socket accepts writes while less than 8 KiB is unsent, which it checks after each 8 KiB or less of a record. |
| CPU and disk | They take no virtual time. Maintenance runs at a device's first event in each minute. |
| Set-up | Boards are older than the retention period, and tablets share their memory until they change them. |
| Reads | At the end of each meeting and after each restart; in a scenario of up to 2,000 events also after every change. With more than 200 boards, a read has the hashes of four. |
| `held_back_count` | Sampled at the end of each meeting and after each restart. |

Two approximations apply to crowds. More than 256 devices that fast links connect handle their events every
50 ms. An archive's sessions on unshared links, beyond its first 16 connections, each get their own `Hub`, so
they do not take turns to download.

Each entry is stored once for the whole fleet, and devices that have met share equal boards and sets. Groups of devices
that no meeting connects run in parallel. Without forks, all meetings of one archive run in time order, on about two cores.

To compare with real processes, pipe a scenario through `crates/ridgesync-fleet/scripts/real_time_scenario.py catch-up`, and play it with
`fleet run --real-time`. That runner's sessions start one round trip earlier, since its proxy does not delay the TCP handshake.

## Simulated faults

`kill`, `restore` and `wipe` reopen the replica from what its store has committed, through the real save points
and journal. A device that is down skips its transactions, joins and leaves. Disk faults start at random times and
end by the last transaction.

| Disk fault | Effect |
|---|---|
| Full | Every write fails, or entries fit only in the space of removed ones. |
| I/O error | One of the next 40 store operations fails. |
| Power loss | At one of the next 40 store operations the device loses its uncommitted writes, and is down for 30 s. |
| Damage | One archived entry on a tablet fails its checksum. |

The simulator does not run the node's disk store, TLS or its rebuild of a damaged directory. The
[store's tests](../../docs/internals/storage.md#tests) and [`fleet run`](../../docs/internals/tools.md#real-processes) cover those.

## Shortcuts

Every decision is still the real core's, and the checker is the same. Campaigns use neither shortcut, and
`--disk-faults` turns both defaults off. Together they lengthen the delay and understate metadata.

### Forks

The sessions that overlap on one link, such as a crew's satellite pass, use the archive itself only until it shows all that
their tablets showed at the start, and for 30 s at most. They continue on a fork: a copy of the archive's replica and store
that writes no repairs. The archive ingests what the fork received at a time that the scenario fixes: on a shared link the reorder window
after the last session ends, or earlier when one of its tablets returns or 64 later forks have started.

| Difference from the exact order | Effect on delay |
|---|---|
| Later uploads reach the archive up to the reorder window late: relay data, live writes, and all of a crew that arrives while the link is in use. | Longer |
| A fork sees nothing that other links upload after its start. | Longer |
| A meeting sees the first uploads of every meeting that started before it, even if those take a few more seconds. | Shorter, by 30 s at most |
| The archive counts its repairs as stored by a tablet when it forks, not when the receipt arrives. | None |

An archive that writes, has faults or meets another archive is never forked. The checker assumes the exact order, so a
scenario should end with two rounds of meetings, as generated ones do.

### Sampling

Frames of entries are not decoded: the receiver gets the sender's entries, and the link carries a placeholder.

| Data | Length on the link |
|---|---|
| Catch-ups with a dictionary, state transfers, snapshots, sets and all other messages | From the real encoder. |
| Other entry streams, which are mostly relay data | The first four frames and then one in `--sample-interval` are encoded. The others are extrapolated from those. |
| Bulk frames | In each session and size class, the first frame and then one in `--sample-interval` are encoded. |
