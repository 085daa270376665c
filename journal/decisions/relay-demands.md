# Relaying by demand

> A tablet of a large fleet carries whole demands, the nearest first, within 16 MiB a day.

## Problem

In 0.7.0 every tablet downloaded the whole fleet's history, through stream 0x46 and again through the three-hop neighborhood: an estimated 74 MB a day at 4,000 tablets, where it needs 1.3.
The review's prototypes had shown the two ends. Without 0x46 and with one hop a tablet saves 30%. If it carries nothing archived, the mean delay of 200 tablets is 17.8% above the bound.

## Design

[The protocol](../../docs/internals/protocol.md#neighborhoods) has the rules. The choices:

| Question | Choice | Rejected, and why |
|---|---|---|
| The unit | One demand for each device. Equal sets merge when they are forwarded and ranked. | A key by content merges crew mates for free, but keeps ten outdated sets for each crew. |
| The position | A count of archived entries, which selects a retention checkpoint of the relay | A cut takes 50 kB at 4,000 devices. A count misleads only while archives are partitioned, and the lag rules then take over. |
| Who applies the budget | The requester: an estimate chooses the demands, and a token bucket cancels the response. | The sender knows the exact lengths, but would have to plan each prefix of the demands. |
| What is counted | Stored bytes, where the replica stores them. That covers every stream and pushes, and bounds the disk. | Wire bytes would need a count in each receiver, and the simulator samples them. |
| A small fleet | No allowance at all, so it runs 0.7.0's paths | See R1 below. |
| Starvation of near demands | Two of the bucket's three days are reserved for rank 1 and less. | |
| A demand that never fits | The lag rules, snapshots and the fallback, as before. Five relays take 9 daily round trips, and 10 for a join. | |
| A newcomer in an outage | [The archive names its boards to the gateway.](../bugs/0.8/newcomer-blocked-in-outage.md) | |

Join requests and fallback bundles also reached every tablet. In a large fleet they now travel four and two meetings, and further as they wait.

## What failed

An independent tester broke the first version in four ways, within 40 minutes of its landing.

| | Find | Cause | Fix |
|---|---|---|---|
| R1 | A new or absent relay of a small fleet passed nothing on. | The bucket also limited a small fleet's backlog. | No bucket in a small fleet. Large entries then need a measure in bytes, and a new tablet needs its peer's verdict. |
| R2 | One demand stored 120 MB. | Only the estimate limited a request. | The response is cancelled. |
| R3 | A join at a stale crew mate made a small fleet look large. | The rate was measured from a checkpoint, by the tablet's clock. | It is measured between archive times. |
| R4 | On a live chain, the sixth tablet got an edit after 36 hours. | A demand stopped at rank 3, however empty the allowance was. | The first 16 demands, and up to eight join requests, have no such limit. |

A flag in each inventory failed the test of an idle uplink's bytes, so `FleetSize` is a message that a small fleet never sends.
Without 0x46 a crew's logs differ, which made [an old cycle of requests](../bugs/0.8/repeated-steps-circulate.md) common.

## Results

One simulation each, of 48 hours with an outage of 12, in equal camps. The allowance is scaled to 1.6 MB, a tenth, so that these fleets exceed it. The bytes are those that the review's probe counted for the mean tablet.
**The runs precede the fixes of R1 to R4,** and there was no CPU time to repeat them. R4's fix can raise a tablet's archived data to the allowance, about 0.8 MB here. The runs of 100 and 400 tablets include derived repairs.

| Tablets; in a camp; boards on each | 100; 25; 50 | 400; 25; 50 | 150; 50; 100 |
|---|--:|--:|--:|
| Tablet, MB a day: 0.7.0 | 1.93 | 6.72 | 5.31 |
| **With demands** | **1.20** | **1.51** | 2.92 |
| Of those, streams 0x40 and 0x46: 0.7.0; with demands | 1.12; 0.58 | 5.36; 0.65 | |
| Mean delay above the lower bound: 0.7.0; with demands | 1.0%; 0.2% | 1.3%; 2.0% | 1.3%; 1.5% |
| The same at p99 | 0.3%; 0.3% | 4.6%; 4.9% | 0.9%; 4.1% |
| Tablet's store after 48 hours, MB | 9.4; 6.3 | 31.0; 7.4 | 31.5; 20.4 |
| Gateway's satellite link, MB a day | 0.46; 0.64 | 1.36; 2.74 | |

Four times the fleet costs a tablet 1.26 times the bytes, against 3.5. Without derived repairs, 100 tablets took 1.27 MB a day. Nothing was undelivered, and no promise was violated.
The doubled satellite bytes are the price of the newcomer's fix.

```sh
RIDGESYNC_CREWS_PER_INCIDENT=5 ridgesync fleet generate --workload uneven --seed 7301 --archives 2 --hours 48 --reassignments-per-day 0.07 --satellite-outage-hours 12 \
    --final-no-relay --final-rounds 2 --incident-skew 0 --boards-per-tablet 50 --tablets 400 --couriers 8
```

That variable and the counters are in the review's `relay-experiments.patch`. The couriers had `"courier":true`, and the simulator `--sample-interval 16`.

## Left

- **The whole fleet has not run.** The review counts 28,000 transactions a day beyond a tablet's own for one hop, which is about the allowance. So at 4,000 tablets mostly direct demands will fit, and the delay may be higher than here.
  A stored byte cost about half a byte on Wi-Fi here, so 16 MiB is about 8 MB. Tune `daily_relay_bytes` first.
- **The lag rules are as eager as before.** In a large fleet it is normal that news arrives without the entries. At 400 tablets 13 became stale in 38 hours, and at least 2 of those came close to a fallback request. If snapshots show in the whole fleet's bytes, raise
  `MAX_NEWS_COUNT` for large fleets, and let an unmet demand replace `needs_history`.
- **Little was deleted:** the sets by distance, `Neighbors`, and the learning of boards from requests. `RelayFloor`, `Truncated`, the backlog rules and `reopen_unserved_boards` serve small relay budgets, which a small fleet still has.
  The completion stays, since it gives the newcomer's demand its only path. They can go once relays carry state.
- **A gateway's uplink carries nearly the fleet's history,** trimmed. It grows with the fleet. A position in the archive's answer would spare a new gateway the retention period's history of distant boards.
- **A round still asks for each class of boards that the peer cannot serve,** up to four requests for each announcement. Two or three of 80 crews made over 100 such requests in a session, in rounds 5 s apart. I did not trace what announces them.
  An exact statement of each class's coverage in one request would replace the four, and `surplus_counts`.
- **Relayed history stays until the relay budget of 2 GiB is full,** which takes a tablet of a large fleet four months. Expire it after the retention period if the disk matters.
- A fleet whose entries average over 512 B is known to be large only to the devices that store them, and to their peers. An archive forgets its measure at a restart.
