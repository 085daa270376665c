# Bytes for text

> Words, phrases and priming.

## Problem

A catch-up should take at most 0.6 of Yrs's bytes on each tablet, also with free text. Wire version 2 took 0.62 (0.58 to 0.75) on the *text* workload
(`--seed 5 --free-text`) and 0.69 (0.67 to 0.72) on the *open* one (`--seed 2 --locality 0.3 --uuid-ids --free-text`). Values were 77% of the
first stream. In the second they were 66%, and UUIDs 16%.

## Roofline

The generator draws words independently from a Zipf distribution over 200,000 words, and spells each from a hash. An oracle that knows each word's
true probability and the spelling rule, but only the words that both sides have seen, gives the floor. Tablet 00000 of the text workload was
primed on 94,000 words and received 229,000:

| bits per word | known word | new word (16%) | all |
|---|--:|--:|--:|
| Oracle, simulated | 10.59 | 30.2 | 13.74 |
| The model | 10.68 | 31.2 | 14.05 |

My first guess was that priming stopped early and that 7% were left. That was wrong: it already read every unchanged slot. A better model can gain
2% on generated text, so only more shared text, or fewer values, help there.

Real prose is different. `codec_text` gives the receiver three quarters of a shuffled corpus and sends the rest. The corpora are Debian's `fortunes`,
`fortunes-de` and `fortunes-zh`, and the paragraphs of three books of the Rust documentation, without repeated lines.

| bytes | English | German | Chinese | books |
|---|--:|--:|--:|--:|
| Plain | 597,628 | 710,969 | 264,069 | 296,695 |
| zstd -19, which Yrs gets | 222,056 | 236,348 | 115,235 | 87,949 |
| Wire version 2 | 165,459 | 175,999 | 99,364 | 60,363 |
| **Now** | **151,690** | **162,795** | **82,880** | **55,270** |
| Now, of zstd | 0.68 | 0.69 | 0.72 | 0.63 |
| Now, without a dictionary | 181,895 | 192,848 | 93,209 | 68,236 |

So a catch-up that is nearly all real prose would not reach 0.6 either.

## What each change gains by itself

| change | generated text | prose |
|---|--:|--:|
| Priming codes each text with a coder that has no output, and so also trains the shares, the spelling and the phrase index | 0.5% | 2 to 3% |
| Priming may read more than the response's length | 0 | 6%; 2% for Chinese |
| Each ideograph is a token, instead of each clause (measured without a dictionary) | 0 | 8% for Chinese |
| Priming also names the unchanged texts of changed slots, which are the slots that have notes | 1.7% | not exercised |
| What priming has told of a slot predicts whether a coalesced step changes it | 0.5% | not exercised |

Three changes for speed cost prose up to 0.5% each (codec-cpu.md).

## What gained too little

None of these is in the repository.

| option | generated text | prose |
|---|--:|--:|
| The two previous words as one context, instead of the second alone | 0 | 1.0 to 2.7%, for a hash table entry per word |
| The words of the current text as that context | 0 | -0.9 to 0.6% |
| A fifth spelling context, of four bytes or the whole prefix | 0 | at most 0.4% |
| Spelling counts with a 16 times longer window | 0.03% | 0 |
| Another first count for a new word (6 or 11 sixteenths instead of 8) | 0 | 0 |

Counting syllables would predict where the generator's words end. I left it out, since it would model the generator.

## Result

With the differences of coalesced-catch-up.md, which bring most of the gain, at `5aad6f8`:

| tablet | 00000 | 00338 | 00800 | 01379 | 01800 | 02312 | 02800 | 03328 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Text, of Yrs | **0.664** | 0.555 | 0.553 | 0.520 | 0.547 | 0.565 | 0.589 | 0.514 |
| its upload, kB | 66 | 11 | 19 | 5 | 14 | 5 | 38 | 6 |
| Open, of Yrs | **0.629** | 0.600 | **0.607** | 0.596 | **0.642** | **0.608** | **0.626** | 0.596 |
| its upload, kB | 54 | 2 | 5 | 3 | 56 | 5 | 25 | 3 |

Six of sixteen miss. The four clear misses have large uploads. An upload has whole entries and no dictionary, so it spells every UUID and word, and
carries the fields of each move. Yrs's figure has a tablet's own transactions in the download, without their overwritten values.

## Left

An upload could be primed once the archive has named the unchanged slots. That delays it by a round trip, which is worth 14 kB on the satellite link,
and I estimate the gain at 13 kB for the largest upload. I did not build it.
