# Meetings brought many times the relay budget

**Found by** the [runs of 4,000 tablets](../../decisions/whole-fleet-0.7.md) with a budget of 4 MiB: a visit took 20 MB, and sessions between crew mates up to 885 MB. Those
sessions were not traced. Two causes reproduce it.

| cause | fix | case | before | after |
|---|---|---|--:|--:|
| A tablet that was behind on its boards always assumed that it could evict a quarter of its budget. It asked for that much, refused it, and continued since the entries on its own boards were progress. So it read all of a mate's unarchived entries. | It asks for no more than undelivered entries leave of the budget, and measures those at each refusal. | `progress/full_relay_downloads_what_it_refuses`, budget 200 kB | 3,068 kB | 162 kB |
| The request for the neighborhood's history had no limit. | It states the room plus 1 MiB. The sender omits the oldest history, and the tablet raises its relay floor as an eviction would have. | `progress/neighborhood_history_exceeds_budget`, budget 1 MiB | 7,640 kB | 1,592 kB |

A limit of exactly the budget was not built: a full relay must pass recent history on within the minute before it evicts, which `meetings/budgets.rs` requires.

**Cost.** A field in the request and the response `Truncated`, in protocol 7. A tablet that lacks more history than a relay's budget and 1 MiB now takes snapshots, even if it meets that relay within a minute.

**Left.** The limit is for each response, and a round can have four. Gateways, a connected crew's boards, and the unarchived past of a tablet's own boards have none.

**Tests.** Also `meetings/budgets/downloads.rs`.
