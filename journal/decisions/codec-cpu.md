# The CPU time of the codec

> The codec's CPU time.

## Problem

The entry stream took about 5 microseconds per entry each way. A tablet needed 250 to 300 ms for the median catch-up, 62% of it to decode, against a
target of 100 ms. The aim was a third of the codec's time at the same bytes. **That was missed:** the models became 1.3 to 2 times faster.

Times are thread CPU times on a shared 32-core EPYC virtual machine at a load average of 70 to 150, where one binary's times vary by a factor of 1.7.
Instruction counts are from callgrind, for tablet 00000. The workloads are those of text-model.md; *relay* is 100,000 whole entries without a dictionary.

## Roofline

Shares of decoding in wire version 2, with the bytes of the same columns:

| | reference, time | bytes | text, time | bytes | relay, time | bytes |
|---|--:|--:|--:|--:|--:|--:|
| Values | 22% | 31% | 66% | 77% | 16% | 25% |
| Priming | 3% | 0.2% | 9% | 0.3% | | |
| New item ids | 13% | 7% | 4% | 2% | 46% | 31% |
| Boards of slices | 9% | 17% | 2% | 5% | 10% | 11% |
| Ranks | 6% | 12% | | 4% | | |
| The rest | 47% | 33% | 19% | 11% | 28% | 33% |

A reference entry took 25,000 instructions, 49 misses of a simulated 1 MiB cache and 265 simulated branch misses. The range coder itself is under 5%.
Nothing in the rest exceeds 6%: it loads slots, looks up the dictionary and rebuilds bodies. So even free symbol models would give a factor of 2 on the
reference. More needs fewer slots touched in a better order, which coalesced differences now provide (coalesced-catch-up.md).

## What each change gains

| change | gain | cost in bytes |
|---|---|---|
| A numbered id is a stem, coded as one symbol, and two digits, instead of nine spelled symbols | Ids fall from 13% to 3% of the reference's time, and from 46% to 15% of relay's | 0; relay ids -5% |
| Stored prefix sums with pending observations, instead of Fenwick trees; the decoder searches the sparse cells first | 510 to 434 M instructions on the reference | 0.01% |
| Spelling mixes four vectors of 32 prefix sums | 450 instructions a step with the `wide` crate; 790 with loops left to the compiler | 0 |
| A field whose word order predicts nothing uses its contexts for one text in 16 | About 975 to 520 ms on text, in one run | 0 |
| A context level must predict a quarter better than those below it to keep its share | 435 to 419 M on the reference | prose 0.1% |
| Levels with under 1/32 of the mass are left out; shares learn from one symbol in 13 | Not measured apart | prose 0.3% |
| Priming trains the spelling on one new word in four | 38% fewer spelling steps on text | text 0.1%, prose 0.4% |
| A word whose context has seen each successor 16 times on average is coded by that context alone | 382 to 369 M for a coalesced step | 0 |
| Ids inside the slot records, integer ranks, no phrase search without repeats | About 20% of the reference's time, together | 0 |
| Random hexadecimal digits bypass their bit models | 746 to 626 ms on open, in one run | 0 |

## What failed

- **A 16-way tree of prefix sums** with one node per cache line (`24f4194`): 481 to 556 M instructions. Each probe of the search walked the tree, and the
  compiler did not vectorize the updates.
- **Huge pages** for the allocator: no difference beyond the noise.
- **Not indexing phrases while a field has no repeats** cost the books 1.3%, since repeats come in bursts. The index now catches up before a search.

## Result

Old and new binaries side by side, three runs, microseconds per entry:

| stream | encode, before | now | decode, before | now | instructions to decode |
|---|--:|--:|--:|--:|--:|
| Reference | 7.1 to 9.5 | 5.6 to 8.4 | 5.7 to 7.8 | 4.5 to 6.6 | 481 to 373 M |
| Text | 24 to 30 | 13 to 25 | 28 to 32 | 13 to 23 | 2,267 to 1,261 M |
| Relay | 19 to 33 | 11 to 15 | 22 to 32 | 11 to 14 | |

With coalesced differences, a tablet's process takes 135 to 170 ms for the median catch-up, against 250 ms at a similar load. Of 170 ms, text and
priming take 30, the rest of decoding 65, applying 20, the journal record 15, and page faults and the allocator's system calls 30.

## A cheaper encoding for relay data

Bulk frames take about 1 microsecond per entry to encode, but 82 to 94 B against 22.5 B. A satellite link carries 890 modelled entries a second, which is about 1% of a core.
Relay data on slow links therefore keeps the models.

## Differences, in wire version 4

The decoder was 60% of a tablet's 170 ms, and would have had to shrink by 45%. **That was missed too.** For the recorded stream of reference tablet 00338,
with 27,000 slots and 76,000 tokens, it went from 365 to 298 M instructions. The best of over 200 runs went from 53 to 45 ms, at a load average of 30 to 40 where
one binary's times vary by a factor of 2. With free text the instructions fell by 6%, and on hot boards by 4%.

| change | instructions saved | cost in bytes, of 148 kB |
|---|--:|---|
| A saturated context two words back also codes a word alone; a field drops its contexts if they explain under 10%, not 3%; the time histogram has prefix sums | 17 M together | 120 B; -130 B; none |
| Counts that are mostly small are unary; the slot is built in place; the anchor's slot replaces a search; an array replaces the set of an item's boards | 32 M together | -80 B |
| A field without contexts and without new words uses its own counts instead of a mixture | 8 M | 37 B |
| Prefix sums are updated half as often | 3 M | 50 B |
| A flag tells whether the search for a second slot of the item would succeed | 1 M, all with cache misses | 36 B |

The other 7 M came with the removal of the experiments' switches and with the changes of catch-up-floor.md.

Not taken:

- Saturation at a mean count of 8 or 4, not 16, costs English prose 2.1 or 3.7%.
- Half the priming credit saves 5 M, and costs the open workload 1.1%.

The profile is flat: the text model has about a fifth, and no line of the codec more than 2.2%. A further large gain would have to be paid in bytes.

## The whole process, in release 0.3

The target of 100 ms is still missed (release-0.3.md). On the shaped link, at a load average of 57, the threads of reference tablet 00338 had used 70 ms for
the session's calls, which are mostly decoding, 40 ms on the writer including the start, and 28 ms for TLS, HTTP and wake-ups. Decoding and applying alone take
a mean of 52 and 16 ms in `codec_accounts`. That is the floor of this format, and leaves 32 ms for TLS, the upload, page faults and a journal record of 2 to 3 MB.

Three changes reduce that rest: slots are parsed in place (`a94f0f2`), a long journal record is streamed to its pages (`5898c59`), and a meeting without a
progress callback runs no timer (`bdc166c`). I have no figure for each by itself.

These were tried and not kept. Mean milliseconds of eight tablets with `--unshaped` on an idle machine, three runs, of which the third had a busy host:

| | CPU | peak memory, MB |
|---|---|--:|
| As released | 113; 115; 121 | 44 |
| Touching all slots of a board before parsing them, so that their cache misses overlap | 114; 125; 116 | 44 |
| Fat link-time optimization with one code generation unit | 113; 118; 146 | 42 |
| mimalloc | 104; 98; 106 | 85 |

mimalloc gains a tenth and doubles the memory, which has a target too. In a shaped catch-up a frame arrives every 400 ms, so the models probably leave the caches in
between; I did not count misses. Decoding all frames at the end would avoid that, and make the tablet current later.
