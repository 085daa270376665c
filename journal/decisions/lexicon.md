# A lexicon of the fleet's own words

> An archive counts the fleet's words, and devices keep that lexicon for their text models. It saves 5% of an `uneven` catch-up and 1% on `reference`, and costs up to 446 kB once.

## Problem

Each stream learned its words again. On `uneven` a word took about 14 bits, against an entropy of 12.0. An upload has no boards to prime from, so it lost most.

## Decision

- An archive trains a lexicon from its boards: words with frequency classes, in parts, the most frequent first. Any leading parts are usable. The id is the hash of the parts' hashes.
- It trains again when its entries have grown fourfold, or at all after 14 days. The result replaces the current lexicon only if that lacks one token in 32.
- A device asks for parts after all else. On an uplink they about double a meeting at most.
- A stream uses the parts that both sides have, or none. Lexicons are in the peer cache, so losing them costs only bytes. No stored entry or slot depends on one.

## Measurements

`codec_accounts --slowest`: the upload, the repairs, the cut and the difference of the slowest tablet, in bytes, on seed 7, which was used for tuning.

| workload | without | with | size of the lexicon |
|---|--:|--:|--:|
| `reference` | 272,637 | 270,840 | 1.7 kB |
| `uneven`, 4 parts | 1,425,677 | 1,405,118 | 80 kB |
| `uneven`, 8 parts | 1,425,677 | 1,393,481 | 157 kB |
| `uneven`, 16 parts | 1,425,677 | 1,371,955 | 303 kB |
| `uneven`, all 24 parts | 1,425,677 | 1,355,240 | 446 kB |
| `open`, 1,000 tablets, 300 transactions a day | 2,799,836 | 2,615,071 | |

A word now takes 12.04 bits on `uneven`. Training takes 1.2 to 1.7 s. Encoding took 1,230 ms before and 1,105 ms after, and decoding 683 and 461 ms, in single runs on a loaded machine.
[The account](catch-up-bytes.md) has seeds that were not used for tuning.

**Real prose gains less where priming applies** (`codec_text`, bytes without and with a lexicon):

| text | not primed | primed | size of the lexicon |
|---|--:|--:|--:|
| README files | 50,194 and 44,822 | 42,992 and 41,927 | 17 kB |
| Perl's documentation | 85,623 and 78,971 | 73,269 and 72,110 | 22 kB |

## Costs

- The benchmarks' tablets have the whole lexicon from an earlier local meeting, so its download is in none of their figures. A tablet with only a satellite link needs about six such catch-ups on `uneven` to recover 446 kB.
- Directories that an earlier build prepared have no lexicon. Prepare them again before a measurement.
