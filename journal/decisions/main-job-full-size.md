# The main job at full size

> 2,000 of 4,000 `uneven` tablets return at once to two archives. The p99 fell from 252 and 198 s to 156 and 181 s, against a limit of 74 s. The archives' planners are the bottleneck.

## Question

One machine cannot play 2,000 tablets without being the limit: 200 take 380 s of CPU. So this needs separate machines for the two archives and the tablets.
How long do 2,000 `uneven` tablets take after 48 hours with restarts, how far is that from the limit, and what do they wait for?

## Method

The scenario is `fleet generate --seed 27010 --hours 72 --workload uneven --gateways=false`. Every second tablet has missed hours 24 to 72, and has its own edits of that time.
Devices restart 1.5 times a day. Twenty virtual machines of 6 cores each prepared and ran 100 tablets, with `--first-contact`. Each archive had a machine of 8 cores.
Each tablet has a link of 20,000 B/s in each direction below the kernel's TCP, with a round trip of 700 ms, and dials both archives at the same second.
[Test tools](../../docs/internals/tools.md) has the scripts. The machines are AMD EPYC, and differ in speed by up to a factor of 2. Their traffic passes through tunnels,
which took about one core of each archive. Each tablet is polled every half second, so a time is late by up to a second.

## The limit

| | p99, s | how it is counted |
|---|--:|---|
| The link | **77** | The users' own changes: the tablet's upload, and what all others wrote on its boards, with no other tablet's conflicts. Alone, the eight tablets from the slowest 1% take 1.40 to 1.75 MB, with a median of 1.43 MB. That is 75 s at 19,128 B/s of payload, and three round trips. |
| The archives' cores | 11 | Reading and compressing each tablet's entries with zstd, at [the rate](burst-memory.md#left) of 18 s for 200 tablets, on 16 cores |

So the link sets the limit, and twice that is 154 s. The bytes are this codec's, so a better codec would lower the limit.

## Before any change

One run, at d4fa744c, after which every tablet had the archives' hashes. **The p99 was 218 s, or 2.8 times the limit.**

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

## After the changes

The changes are [the division between the archives](archive-queue.md), [a cheaper encoder](transfer-encoder-cpu.md), [more shared transfers](shared-transfer-groups.md), [the planners' memory](catch-up-memory.md)
and [batched repairs](batched-repairs.md). These runs used the new seed 31415 and other machines. Its slowest tablets take 1.38 MB alone, so **the limit is 74 s**, and twice that 149 s.

| run, in this order | half | 90% | p99 | last | planners' CPU of both archives, s | peaks, GB |
|---|--:|--:|--:|--:|--:|---|
| New, with 96 uploads at a time | 156 | 175 | 197 | over 207 | 1,975 | 6.9, 6.2 |
| New, with 4 in the order of arrival | 98 | 128 | 156 | over 192 | 1,840 | 6.3, 6.0 |
| d4fa744c | 145 | 214 | **252** | over 277 | 2,743 | 6.2, 4.7 |
| **As released** | 120 | 139 | **156** | 200 | 2,164 | 5.4, 6.6 |
| d4fa744c | 125 | 172 | **198** | 225 | 2,397 | 5.8, 5.2 |
| **As released** | 109 | 144 | **181** | 188 | 1,935 | 6.1, 6.5 |

**The p99 is 2.1 to 2.4 times the limit, so the target is missed.** There are two runs of each build, not three, and they vary by a quarter. The CPU time includes the updates of tablets that were current, up to the last tablet.

- Both runs of the released build ended with the archives' hashes on all tablets, as did the second row. The first row and both runs of d4fa744c were stopped while an archive was still sending, with 4, 128 and 262 tablets behind.
- In the last run, one archive had 137 further sessions. They were probably tablets of the run before, which had not been stopped yet.
- Ordering the uploads by length gained nothing measurable at the p99, and cost the median 10 to 20 s.
- Only the number and order of the uploads were run by themselves at this size. The other entries have their own gains from smaller runs.

The first run of the released build:

| 2,000 tablets | half | 90% | 99% | last | median of the last 1% |
|---|--:|--:|--:|--:|--:|
| s until connected | 2.2 | 2.6 | 3.0 | 3.3 | 2.2 |
| s until a tenth is downloaded | 79 | 104 | 110 | 112 | 69 |
| s until current | 120 | 139 | 156 | 200 | 158 |
| s of its bytes on the link | 40 | 84 | 96 | 135 | 98 |
| kB sent | 26 | 42 | 92 | 231 | 39 |
| kB received | 730 | 1,569 | 1,800 | 2,500 | 1,837 |

| share of the tablets' time | link busy | waiting for the response | waiting within or after it | computing | on disk |
|---|--:|--:|--:|--:|--:|
| Until 90% were current | 40% | 57% | 4% | 1% | 0.4% |
| The last 1% | 52% | 44% | 4% | 2% | 0.3% |

Both archives now plan until the last response starts, at about second 105. The last tablets are of two kinds: those with 1.8 MB that started after about 55 s, and those with 1 MB that started after 100 s.
Of the three slowest, two had a long response that started after about 95 s, and one took 2.5 MB. I did not trace why.

## What stands in the way

1. **The planners' CPU.** Both archives have hardly an idle core for 105 s. Their profile is flat: reading and coalescing slices has 22%, entropy coding 21%, the kernel 10%, copying and allocation 10%, sets 7% and the dictionary 6%.
   No function has 5%. Each crew's transfer is encoded by itself, although an incident's crews share their busy boards. Coding those boards once for all is the only large factor that we see, and needs another format.
2. **The bytes.** The p99 link carries 1.8 MB where the users' changes are 1.4 MB, which is 22 s. The difference is the repairs of 175,000 slots, the other mates' boards in a shared transfer, and 35 to 60 kB for two first contacts.
   It was not divided among those.
3. **The uploads** enter for 80 s, since the writer shares its cores with the planners. A response cannot start before its upload and its mates' uploads have entered.
4. **The tunnels** take one to two of an archive's eight cores, which a real server would have.
