# Checking delivery without a visit to an archive

> Delivery without a visit to an archive.

## Problem

Release 0.3.0 left crews behind gateways stale for good, and an archive never refilled through gateways. 100,000 campaign seeds passed, because every
scenario ended with a meeting between each device and an archive, and delivery is judged at the end.

Removing that visit was not enough. The checker's flood was one-way: a relay was credited with everything that it was ever offered. That blames a correct
engine once entries expire, and under 0.4.0's metering. It also excused too much: a relay with a small budget owed nothing, and a satellite meeting
counted only if it could carry the whole fleet's backlog.

## Options

| Option | Verdict |
|---|---|
| Keep the one-way flood, and rely on many final rounds | Passes an engine that needs three round trips, and blames a correct one in any scenario that ends early. Not built. |
| A relay owes a tablet's boards for one retention period after it heard of the tablet | A courier with legs longer than that would owe nothing, which is the fault under test. Not built. |
| A relay owes every later state once it has heard of a tablet | Requires a gateway to download for a crew that left months ago. Not built. |
| One answer for each request, without any expiry | **Chosen.** It has no parameter, and is the sentence "one round trip of the chain". |

## Each change to the checker

| # | Change | Direction |
|---|---|---|
| 1 | On an uplink (declared, or at most 250 kB/s for the meeting), a device that is neither an archive nor a courier is credited only with unarchived entries, and with the transactions on its own boards. | Weaker |
| 2 | A device other than an archive neither takes nor passes on an entry that an archive first showed more than a retention period ago. The period is shortened by the largest scripted clock step. An author still passes its own entries to an archive. | Weaker |
| 3 | After an injected disk fault, a device is no longer credited with the archived entries, requests and answers that it carried. | Weaker |
| 4 | Requests and answers (`check/round_trips.rs`): all that an archive shows when a tablet's request arrives is due when the answer returns through devices that had the request. No hop limit, no expiry. A later join or disk loss of the tablet voids the answer. | Stricter |
| 5 | Refills: after an archive's restore or wipe, what each author wrote is due at the archive after one round trip. | Stricter |
| 6 | A device whose budget holds the state of all boards, plus twice the entries that it does not know to be archived, must carry unarchived entries, requests and answers. Before, it owed only its own boards' causal past. | Stricter |
| 7 | An uplink meeting counts if it can carry the unarchived entries and the receiver's own boards, instead of the fleet's whole backlog. Answers count if their boards' state and history fit too; the exchange then ends that much later. | Stricter, but for that delay |
| 8 | An open join is a violation after an answered request, not only after a direct meeting with the archive. | Stricter |
| 9 | A device is settled if the archive met or answered it after the archive's last change. News through relays settles it only if the flood has also brought it all of the archive's entries. | Follows from 1, 2 and 4 |
| 10 | A written-off transaction is treated as a repair: it keeps its position in happens-before, and is due nowhere. Its items are exempt from value checks and its boards from the counter checksum, but settled devices must end equal, counts included. After the first write-off, its causal past may appear after its successors. | New |
| 11 | Writing off an entry that the flood had brought to that archive is a violation, so a write-off cannot hide a failed refill. | New |
| 12 | `Recorder::stop_observing` and its exemptions are gone. | Stricter |

`check/tests/round_trips.rs` has the shortest schedule on each side of rules 1 to 7 and 11. With an engine that never downloads and two final rounds, no missing
pair is excused in four topologies, so the rules are not vacuous.

## Results on the sessions of 0.3.0

| Campaign | Failing seeds |
|---|--:|
| `fleet campaign --seeds 1000`, which ends with visits to the archive | 0 |
| `fleet campaign --relays-only --seeds 150` | 29 |

In 21 of the 29, the first failure is an archive that does not refill, or that writes off what a live author has.

## Three rules that the first version lacked

Each blamed the new sessions for something that no engine can do, or that was not promised.

| # | Change | Found by |
|---|---|---|
| 13 | A refill covers only the entries that a peer of the archive knows to be archived. A restored archive cannot know that its disk is old, and a new gateway cannot tell it. | Seed 156 |
| 14 | News of a write-off voids a tablet's earlier requests, since it must first ask for snapshots. It is settled only by the answer to a later request, given after the archive's last change of any kind. | Seed 187, with one round after the write-off |
| 15 | A device has room only if the boards fit in three quarters of its budget, since the engine reserves a quarter for unarchived entries. A gateway whose boards do not fit still leaves its tablets behind, so this is a limit of the product, and the weakest of these rules. | Seed 59: a gateway with 120,000 B held 87,731 B and lacked a board |

## What is left out

- The entries that create the boards of hour 0 have no author in the fleet. So a single archive loses its disk by a restore of hour 0, and only one of two is wiped.
- An archive's own entries are not due in a refill, since the checker does not know which device has their custody. Their successors are then not due either.
- Several short meetings do not add up to a long one, although transfers resume.

An independent review added these:

- Only archives answer requests. If no archive is reachable, a tablet is owed no archived entry through an uplink, or after its expiry, although another holder has it.
- A join voids the whole answer, also for the boards that were active all along.
- The bound of one round trip is tested only by the third of the seeds that have no final round or one, and few of those have a stale tablet behind two relays.
  This scenario has one, and the first version of the new sessions failed it with 68 undelivered pairs while it passed 200 seeds:

```sh
ridgesync fleet generate --seed 1 --tablets 4 --tablets-per-crew 2 --boards 4 --boards-per-tablet 3 --items-per-board 4 --hours 480 --transactions-per-day 1 \
    --meeting-rate 0.1 --replica-changes-per-day 0 --relays-only --final-rounds 1 --gateways --couriers 1 -o chain.jsonl
ridgesync fleet simulate chain.jsonl --retention-s 86400
```

## Closing the review's four gaps

| # | Gap | Change | Result |
|---|---|---|---|
| 16 | The bound is tested only at the end | The flood's rules are applied at the end of each meeting, up to 512 devices. A pair that is due and not shown is *late*. | Late seeds, below |
| 17 | Only archives answer | In a direct meeting, a tablet that stores all of another's active boards answers it, on any link and after any eviction. That exchange ends later by its boards' bytes. Answers of holders through relays are still not required: the engine asks for those after four days. | No seed ends with an undelivered pair |
| 18 | A join voids the answer | Only a joined board that has become active does. After that no engine can advance without the new board's history. | No failure |
| 19 | A relay owes nothing unless every board fits | Only the boards of the tablets that can reach it other than through an archive must fit. | No failure |

The quarter of a budget that rule 15 reserves stays. Without it, seed 59 of `--relays-only` ended with 534 undelivered pairs at `5197110`.

Lateness fails only `fleet campaign --deadlines`, because the engine documents up to three more round trips. It found one fault, in seed 214: a tablet with a full budget refused pushed
entries, and asked for nothing when a later push on its own board depended on them. The request compared its state with the peer's last inventory, and now does with all that the peer is known to have.

| Late at `2dca297` | Situation |
|---|---|
| 146, of 400 | The courier knew the tablet, the history had expired, and it carried no snapshots. |
| `--relays-only` 13 and 93, of 200 | A wiped archive, behind relays with a budget of 120 kB. |
| `--relays-only` 20 | A restored archive. Its gateway had had a full disk, and did not take the entries again from their author. |
| `--relays-only` 67 | Tablets without a relay budget meet each other. |

At `d592463` the same five are late, and also 20 and 232, and 19 and 22 of `--backlogs`. Those four were not examined.
These situations are read from the scenarios; only 146 was traced. Nobody else has reviewed changes 16 to 19.

## Paths that no campaign reached

| Path | Why not | What reaches it |
|---|---|---|
| `stream_cancelled` | A small fleet's history ends before a link is measured. | `--backlogs`: 2,500 transactions on links of 500 or 1,000 B/s |
| `transfer_resumed` | A transfer of a few kB is one TLS record. Short windows, and 1,000 transactions, gave 0 in 130 seeds. | The same, with a stall each minute in windows of 20 minutes: 5 in 12 seeds |
| `dictionary_failed` | Correct devices have equal boards. | `--dictionary-faults` gives a real decoder other boards |

## Settling with forks

With `--reorder-window-s`, 1 of 401 devices settled. A tablet that meets a conflict between two steps of a long catch-up writes a repair, also in the second final round: 218 did among 200 tablets.
The archive answered those with repairs of its own, the last when the forks were merged at the scenario's end, and a device settles only after the archive's last write. Forks on unshared links now merge when they end,
and fleets of more than 100 tablets get four final rounds.
