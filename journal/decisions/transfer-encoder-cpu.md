# The CPU time of a transfer's encoder, in 0.7

> The encoder takes 23 to 35% less time on `uneven` and 1.6% fewer bytes. The aim of half the time was missed.

## Problem

In the main job the archives' compute threads are the bottleneck, and the coding of slots was about half of their time. The aim was an encoder two to three times cheaper, for at most 2% more bytes.

All figures are sums over four tablets' 48-hour catch-ups with 1.5 restarts a day, from the histories of `codec_accounts`. They exclude coalescing and the dictionary.
The program had one code generation unit and huge pages. The machine had 32 cores and a load average of 45 to 85, where one binary's times vary by a factor of 1.4. Seed 7 was used for tuning.

## Where the time went

On `uneven` a slot has 21 coded bytes, and took about 20 microseconds. The shares are from one profile each, and the first had no inlining between modules.

| part | before | after the first four changes below |
|---|--:|--:|
| Dots of versions | 21% | 17%, without the checks of inherited dots |
| Values and text | 20% | 13% |
| Keys and ids | 16% | 21% |
| Priming and references | 8% | 8% |
| Parsing the slots | 5% | 4% |
| Stamps, fields, location keys and the item table | 30% | 37% |

After those changes a slot took 27,000 instructions, 230 simulated branch misses and 54 read misses of a simulated 1 MiB cache. No source line had more than 6% of the samples.
I did not count the binary decisions. At an estimated 100 for each slot and 25 cycles for each, the entropy coder's roofline is about 1 microsecond. The rest derives predictions from tables that do not fit the cache.
So multi-symbol coding or fewer mixer inputs could not give a factor, and neither was built.

## Each change

| change | evidence |
|---|---|
| A field whose word order predicts nothing, and whose own counts would save under 0.1 bits a word, uses the lexicon's frequencies. One text in 32 still uses the full model, so the field can return to it. | The text model fell from 17.6% of the old time to 10.4% of the new. Bytes of values -0.05%. |
| One list of dots for each device instead of each run. The time of a version then predicts its run. | Writers of versions: 243 to 193 kB on `uneven`, and 72 to 53 kB on `reference`. That is nearly all of the bytes saved. |
| Candidates of dots in 24 bytes, a board's stamps in 8 bytes instead of 40, and an item's fields merged in place | Not measured apart. Stamps with several elements are no longer listed, which was not measured with wrong clocks. |
| A segment is parsed once instead of twice | The second pass had 2.2%. |
| Short words inside the lexicon's buckets, random digits 64 bits at a time, and reserved tables | Together 2,479 to 2,830 ms before and 2,539 to 2,591 ms after, which is within the noise. The table takes 4 MB while an encoder uses it. |
| The writer table has its devices in consecutive memory, each with its last row | `DotSet::convert_to` had 2.3 and 4.9% of the two archives at full size. The gain was not measured. |

## Result

Three alternating runs, in milliseconds:

| workload | encode, before | after | decode, before | after | bytes, before | after |
|---|---|---|---|---|--:|--:|
| `uneven`, seed 7 | 3,493; 2,809; 3,405 | 2,434; 2,027; 2,589 | 3,002; 2,569; 2,952 | 2,217; 1,883; 2,406 | 3,177,639 | 3,125,664 |
| `uneven`, seed 4242 | 2,886; 2,378; 2,644 | 1,873; 1,841; 1,985 | 2,535; 2,110; 2,268 | 1,710; 1,650; 1,746 | 2,476,812 | 2,438,302 |
| `reference`, seed 7 | 1,185; 853; 1,004 | 873; 751; 914 | 1,005; 726; 859 | 724; 658; 797 | 584,430 | 565,261 |
| `uneven` without a lexicon, one run | 4,145 | 3,188 | | | 3,327,295 | 3,275,817 |

Decoding the four uploads takes about 110 ms, before and after. Real prose was not measured. Its fields use their contexts, and so should never take the lexicon's frequencies.

With real nodes, `fleet benchmark catch-up --unshaped --no-relay` on 200 `uneven` tablets (seed 991), one run each: two tablets took 510,884 and 419,132 B, against 516,962 and 424,360 B.
The archive took 1,016 and 1,336 ms, against 1,115 and 1,324 ms. Those first catch-ups include reading the log, and the new build had other changes too, so they show no gain in the archive's time.

## Not taken

One run each.

| option | time | bytes | reason |
|---|--:|--:|---|
| No dictionary, while responses wait | -38% of the dictionary and the encoder on `uneven`, -20% on `reference` | +23 to 54% on `uneven`, +20% on `reference` | The largest tablet saves the archive 0.4 s, and takes 13 s longer on its link. Only the measurement was built. |
| No priming, with a lexicon | Within the noise: the same words then train the model later | -0.03% on `uneven`, +0.1% on `reference` | Prose [needs it](lexicon.md#measurements). |
| No priming, without a lexicon | About -15% | +2.6% | Above the limit for bytes |
| Prefetching a segment's dots and items, and a search of dots with overlapping misses (two runs) | Within the noise | 0 | See the commit "Prototype: prefetch a segment's dots and items". |

**My wrong guess** was that the text and the dots were most of the time. They were 41%.

## Left

The two largest tablets of one incident have nearly equal columns, so most of their bytes are probably its busy boards. Coding those boards once for all of their holders is the only factor that I see. It needs a common cut for tablets
that are not mates, and a response of two transfers.
