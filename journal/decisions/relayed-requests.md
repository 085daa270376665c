# Corrections of the rules for relayed requests

> Six open stalls ended by corrections of existing rules, without the fallback. Eight remain, each with the reason why no small rule ends it.

## What changed

| problem | rule | rejected |
|---|---|---|
| Relays dropped a join request after four days, so a longer round trip never delivered. | A request states how long its device has waited for snapshots, and relays keep it that long. A forwarded one has the rest. So the lifetime grows until it exceeds the round trip, and a destroyed device's request still ends. Tested with round trips of 4 to 48 days. | A larger constant makes uplinks carry the boards of every lost request for longer. The interval between a relay's meetings is long for most peers, and says nothing about one join. |
| A tablet behind a live relay that had evicted its history waited for 20 minutes. | Live sessions pass the relay floor on, as its number of entries. A tablet that shows fewer lacks a part of it, and asks for snapshots after 10 s. | A timeout alone also fires while a slow uplink still downloads the history, as in every shift change, and snapshots take four times the bytes. The cut itself takes kilobytes. |
| A stale holder withheld the board of a join. | It [serves joins](../bugs/joins.md#stale-holder-withholds-board-from-relay), to relays with ample room and no piece of the board. | Serving only a relay that returns without news never applies in a live session. |
| A tablet downloaded its staged snapshots in each meeting. | Its request [names them](../bugs/joins.md#later-snapshot-in-relay-blocks-holder). | Remembering fruitless requests for each peer: a snapshot can become useful while the request stays the same. |
| A restored archive got a kilobyte of the carried alerts. | That kilobyte [is a probe](alerts.md#open). | |
| A full neighborhood omitted a new board. | It takes [1,024 unnamed boards](../bugs/joins.md#full-neighborhood-refuses-join). | |

Two expected failures of the core's tests ended too: [forwarded excess joins](../bugs/joins.md#live-relay-drops-excess-joins) and [small meetings by satellite](../bugs/sessions.md#small-meetings-never-measure-uplink).

## Bytes

One simulation of 60 tablets and two archives over 8 days (`fleet generate --seed 7 --hours 192 --tablets 60 --boards 300 --boards-per-tablet 12 --items-per-board 20 --transactions-per-day 15 --archives 2`,
and `fleet simulate --alert-interval 200`). Each row also has the other changes of the engine up to then, so none shows one rule by itself.

| engine | all links | slow links, a day |
|---|--:|--:|
| Before | 163.13 MB | 483.70 kB |
| With the lifetimes, the floor, the probe and the excess and unnamed joins | 163.62 MB | 483.59 kB |
| With all | 165.71 MB | 467.94 kB |

A join request is at least two bytes longer, and a request for snapshots one. A catch-up sends neither.

## What stays open

No code was tried for these in 0.6.0. The [fallback](fallback.md) has since ended the stalls of the first two rows.

| case | why |
|---|---|
| `later_snapshot_in_relay_blocks_holder`, `stale_mate_passes_later_snapshot` | A trace confirms that the relay keeps the later snapshot of one board. If a holder of all boards could replace it, an older set would in turn keep out the later one that several holders have together. They need the fallback. |
| `blocked_join_fills_small_gateway`, `skewed_clock_keeps_crew_stale` | They need the fallback, with most of a small relay's room. |
| `single_meeting_delegates_across_archives` | A follower cannot tell a cut-off archive from one that lags by a second. Asking its own archive for the boards whose names it lacks would pass the case, but not bring a known board's history. An archive could name those to which it is connected, but between archives that meet periodically each follower would then download all relay data. The second meeting delivers. |
| `crew_mate_lacks_unchanged_board`, `repairs_wait_for_lost_share`, `edit_waits_for_unstored_board` | See the [limits](delivery-limits.md). |
