# A gateway's CPU time in a large camp

> Why a gateway's sessions took a minute in a large camp.

## Problem

No run of 4,000 processes had finished, because the largest gateway took 50 to 80 s for a Wi-Fi session. The first guess was the allocator and
`Coverage::partition`. Both were real, and neither was the largest part.

The reproduction had 1,000 tablets on six machines of 8 cores, nearly all in one camp: the scenario of [the whole fleet](release-0.5-results.md#the-whole-fleet-with-faults)
with `--seed 4108 --tablets 1000 --boards 12000 --incident-skew 4 --couriers 15`. Profiles came from `perf` on the gateway and on the simulator.
Each figure is one run, on machines that the tablets also loaded.

## Causes

| | Cause | Share before | Change |
|---|---|---|---|
| 1 | A session that waited for its turn listed its needs at every change of the state, and threw the request away. | With 2, 51 to 65% of a simulation | It lists them once a second until it has the turn. |
| 2 | Each listing united up to 128 join requests, and compared cuts for each carried board. A gateway added up the length of every slot after each update. | | Staged snapshots are indexed by origin, the unions are cached, and a board knows its length. |
| 3 | Carried snapshots had the compact encoding, since a run chose it before the link was measured and kept it. The gateway sent 457 MB of them in 170 s. | About 20% of the gateway | They start as bulk frames, in runs of 128 KiB until the link is measured. |
| 4 | A busy device acknowledges late, which narrows the window. Below 64 KiB the compact encoding was chosen, which made the device busier. | Not separated | A delay that is mostly working time keeps bulk frames. |
| 5 | One glibc arena. | `_int_malloc` 8 to 38%, kernel locks and scheduler 9 to 27% | A node without boards of its own uses mimalloc. After that: 2 to 5%, and 6 to 17%. |
| 6 | A catch-up of 256 entries or more is compact until the link is measured, and most end sooner. | 41 to 54% of the gateway after 1 to 5 | Among eight or more local links with a round trip of up to 30 ms, frames are bulk. After that: 3%. |
| 7 | Each plan walked all unarchived entries above the peer's cut, with one query for each writer. | 30% at 4,000 tablets | It starts from the cut that the replica has walked. After that: 4%. |
| 8 | All local sessions of a gateway queued for one turn. One with 419 entries lasted 7 s. | | A gateway has a turn for each crew. |
| 9 | A gateway had a tablet's three planners, and partitioned the coverage of boards that were not behind. | `partition` 17 to 21% | Eight planners; only the boards with a gap are partitioned. |

| Build | Scenario | Result |
|---|---|---|
| Before | 1,000 tablets | At hour 97.5 after 675 s, with 997 s of the gateway's CPU time |
| 1 to 3 | 1,000 tablets | At hour 97.3 after 345 s |
| 1 to 5 | 1,000 tablets | Past hour 97.5 after 375 s, and at hour 110.2 after 480 s, with 673 s |
| 1 to 6 | 4,000 tablets | At hour 84 after 396 s |
| 1 to 8 | 4,000 tablets | At hour 84 after 212 s, and finished after 23 minutes. The largest gateway used 3,004 s and 1.25 GB. |
| 1 to 9 | 4,000 tablets, another seed | Finished after 19 minutes, with 2,222 s and 1.79 GB |

The changes within a row were not timed apart. The runner also changed before the runs of 4,000: it deals crews to the shards in turn, since a gateway
visits them in order, and so had kept only one or two machines busy.

## Options not taken

- **Bulk frames whenever the handshake is fast.** A byte count through an unshaped proxy would then be 2.7 times as high, and so would one on a slow link
  whose shaper lets the handshake through in a burst. Remembering that a peer was local has the same fault.
- **Leaving working time out of the window.** The window would grow to 16 MiB in front of a slow tablet, and urgent data would wait behind that.
- **No turns on a gateway.** Five crew mates would each upload the same entries.
- **More arenas.** glibc reads `M_ARENA_MAX` once, and a gateway learns its role later.

## Left

- A tablet that is far behind gets an entry up to three times on Wi-Fi: in its catch-up, trimmed for its neighborhood, and whole.
- Every tablet that meets the gateway copies up to 32 MiB of snapshots for other devices' joins, which is most of a camp's Wi-Fi bytes.
- The log is scanned for each response: 25 to 30% of the gateway's time. An archive shares one history among its sessions, and a gateway could.
- `GET /v1/status` reads the length of every stored board: 2 to 13% of the gateway's time, since the runner asks after each session.
