# The main job at full size

> 2,000 of 4,000 `uneven` tablets return at once to two archives: how long it takes, the limit, and where the time goes.

## Question

One machine cannot play 2,000 tablets without being the limit: 200 take 380 s of CPU. So this needs separate machines for the two archives and the tablets.
How long do 2,000 `uneven` tablets take after 48 hours with restarts, how far is that from the limit, and what do they wait for?

## Method

The scenario is `fleet generate --seed 27010 --hours 72 --workload uneven --gateways=false`. Every second tablet has missed hours 24 to 72, and has its own edits of that time.
Devices restart 1.5 times a day. Twenty virtual machines of 6 cores each prepared and ran 100 tablets, with `--first-contact`. Each archive had a machine of 8 cores.
Each tablet has a link of 20,000 B/s in each direction below the kernel's TCP, with a round trip of 700 ms, and dials both archives at the same second.
[Test tools](../../docs/internals/tools.md) has the scripts. The machines are AMD EPYC, and differ in speed by up to a factor of 2. Their traffic passes through tunnels,
which took about one core of each archive. Each tablet is polled every half second, so a time is late by up to a second. After each run, every tablet had the archives' hashes.

## The limit

| | p99, s | how it is counted |
|---|--:|---|
| The link | **77** | The users' own changes: the tablet's upload, and what all others wrote on its boards, with no other tablet's conflicts. Alone, the eight tablets from the slowest 1% take 1.40 to 1.75 MB, with a median of 1.43 MB. That is 75 s at 19,128 B/s of payload, and three round trips. |
| The archives' cores | 11 | Reading and compressing each tablet's entries with zstd, at [the rate](burst-memory.md#left) of 18 s for 200 tablets, on 16 cores |

So the link sets the limit, and twice that is 154 s. The bytes are this codec's, so a better codec would lower the limit.

## Before any change

One run, at d4fa744c. **The p99 was 218 s, or 2.8 times the limit.**

| 2,000 tablets | half | 90% | 99% | last | median of the last 1% |
|---|--:|--:|--:|--:|--:|
| s until connected | 1.8 | 2.2 | 2.4 | 2.6 | 1.8 |
| s until a tenth is downloaded | 67 | 146 | 167 | 172 | 143 |
| s until current | 112 | 186 | 218 | 237 | 221 |
| s of its bytes on the link | 36 | 75 | 88 | 92 | 83 |
| kB sent | 17 | 32 | 68 | 187 | 18 |
| kB received | 666 | 1,409 | 1,660 | 1,739 | 1,569 |

| share of the tablets' time | link busy | waiting for the response | waiting within or after it | computing | on disk |
|---|--:|--:|--:|--:|--:|
| Until 90% were current | 34% | 60% | 6% | 1% | 0.4% |
| The last 1% | 37% | 60% | 2% | 1% | 0.3% |

| archive | planners' CPU, s | writer's CPU, s | on disk | transfers sent | repairs | peak, GB |
|---|--:|--:|--:|--:|--:|--:|
| First | 1,348 | 95 | 2% | 1,989 | 127,866 | 7.0 |
| Second | 1,028 | 40 | 1% | 1,427 | 52,391 | 4.3 |

- **The tablets wait for the archives' planners.** The first archive had no idle core from second 10 to 220.
- **The archives are unequal.** A tablet asks the archive whose handshake ends first, and stays in its queue. The second archive had served its own tablets after 40 s.
  It then spent its cores on tablets that were current already, which is why 2,000 tablets took 3,416 transfers.
- **The last ones were last because they were the longest and started late.** The queue is meant to start long responses first. It estimates their length from the boards' slots,
  which differ far less than their traffic, so the order was nearly that of arrival.

**A wrong run came first,** with a p99 of 406 s. The archives had been prepared without meeting any tablet, so they had no lexicon. Each upload then failed to decode and was repeated,
and only 4 transfers were shared. An archive that has lost its lexicon would behave so too.
