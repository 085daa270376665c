# The bytes of a catch-up

> A lexicon, references to the upload and larger limits save 4 to 17% of the slowest tablets' bytes, and 59% for a very heavy writer. `reference` and `open` still miss their targets, and the largest columns are at their entropy.

## Results

`fleet benchmark catch-up --unshaped --no-relay` with real nodes: bytes until the slowest tablet is current, one run each. "After" includes the changes to repairs and planners of the same release.
It excludes the [lexicon's](lexicon.md) earlier download, and [generated ids](generated-ids.md). Only seed 7 was used for tuning.

| workload | seed | before | after | Yrs | ratio before | ratio after |
|---|--:|--:|--:|--:|--:|--:|
| `reference` | 2029 | 280,957 | 267,898 | 653,002 | 0.43 | 0.41 |
| `reference`, 1.5 restarts a day | 2029 | 328,198 | 315,124 | | | |
| `uneven` | 2029 | 1,331,103 | 1,252,081 | 2,530,484 | 0.526 | 0.495 |
| `open` | 2029 | 1,014,873 | 845,897 | 1,563,602 | 0.65 | 0.54 |
| `hot` | 2029 | 825,717 | 770,881 | 1,558,696 | 0.53 | 0.495 |
| `text --tablets 300 --tablets-per-crew 2 --transactions-per-day 250 --delete-share 0.03` | 11 | 1,745,324 | 1,591,391 | 3,248,642 | 0.54 | 0.49 |
| `reference --tablets 400 --transactions-per-day 300` | 7 | 925,848 | 801,481 | 1,804,276 | 0.51 | 0.44 |
| `open --tablets 1000 --transactions-per-day 300` | 7 | 7,181,809 | 2,958,440 | 4,542,584 | 1.58 | 0.65 |

At 20,000 B/s the bytes alone take 13.4 s on `reference` and 62.6 s on `uneven`, against targets of 13 and 60 s. No shaped link was measured.

## The account before

The difference of the slowest tablet on seed 7, in kB, from `codec_accounts --slowest`:

| kind | `reference` | floor | `uneven` |
|---|--:|---|--:|
| Stamps of keys, fields, counters and creations | 91.2 | 17.2 bits for a new stamp, which takes 17.25 | 224 |
| Values and amounts | 66.8 | Reached on `reference`. On `uneven`, 12.0 bits for a word, which took about 14. | 565 |
| Ids and births | 16.0 | About 11 kB, estimated. A UUID takes 116 bits, which is its floor. | 411 |
| Slot versions | 6.8 | 3.1 kB were move states without a model | |
| Destinations | 9.9 | | 38 |
| Shapes, boards and ranks | 20.7 | | |

The cut takes 3,052 B, and 50,074 B with restarts. Of those, 39 kB are 12,000 random nonces of 26 bits.

## Each change

The upload, the repairs, the cut and the difference in bytes, on seed 7. Each row includes those above it.

| change | `reference` | `uneven` | heavy `open` | heavy `reference` |
|---|--:|--:|--:|--:|
| None | 272,637 | 1,425,677 | 2,799,836 | 800,536 |
| Lexicon | 270,840 | 1,355,240 | 2,615,071 | 798,724 |
| A model of move states (2.7 kB on `reference`), and slots that refer to the upload and the repairs | 258,977 | 1,340,582 | 2,575,723 | 762,432 |
| A model of the repairs' create keys | 257,140 | 1,339,213 | 2,570,750 | 758,861 |

On seed 2029, the lexicon and the references together take `reference` from 272,772 to 261,235, `uneven` from 1,316,136 to 1,239,415, and `open` from 920,367 to 833,680.
Their effect on the encoder's time is within the noise of a loaded machine. The archive's CPU was not measured by itself.

A transfer may now stand for 128 MiB of entries instead of 32. That takes the heavy `open` tablet from 3,426,173 to 2,958,440 bytes.

**Hashes.** A slot's hash matches another slot of its board with a probability of at most 2^-19. After 4,096 hashes the margin grows by a bit with each doubling, so a long upload's risk grows with the logarithm of its length.
A wrong match fails the frame's checksum, and the archive then asks for the entries.

## Rejected

The first two were measured, and their code was not kept. The others are estimates.

| option | bytes | reason |
|---|--:|---|
| Histograms of ages in entry streams | +0.1 to 0.5 kB | Longer |
| Histograms of time by role, pace or counter activity | +0.3 to 1.9 kB | Longer |
| Values of moved tasks from the archive's history | -9.6 kB on `reference`, -20 kB on `uneven` | About 0.2 s more archive CPU |
| No stamps on counters | -14 kB on `reference` | Changes `since_s` |
| Hashes for the ids in forwarding records | -98 kB on `uneven`'s third day | A loss in an older fleet, and needs a second phase |
| Deferred or shorter nonces | Up to -39 kB with restarts | The tablet could not decide which dots it has, or writers would collide more often |
| One index of stamps for all boards | -1.5 kB | Small |

## The distance from the targets

After [the change to repairs](repair-codec.md), from a trace of each message between real nodes, one run each. Yrs's bytes are those of the first table. Seconds are computed: bytes / 20,000, plus two round trips of 0.7 s.

| slowest tablet | seed | upload | repairs | cut | slots | all, kB | s; target | of Yrs; target |
|---|--:|--:|--:|--:|--:|--:|---|---|
| `reference` | 2029 | 36.2 | 13.3 | 3.1 | 197.6 | 253.2 | 14.1; 13 | 0.388; 0.38 |
| `reference`, 1.5 restarts a day | 7319 | 44.4 | 14.6 | 50.1 | 226.3 | 338.6 | 18.3; 13 | |
| `uneven` | 2029 | 63.2 | 19.7 | 3.1 | 1,146.8 | 1,241.2 | 63.5; 60 | 0.490; 0.5 |
| `open` | 2029 | 119.4 | 21.0 | 3.1 | 689.5 | 838.8 | | 0.536; 0.5 |
| Heavy `open`, tablet 00515 | 7 | 353.2 | 105.1 | 1.0 | 2,097.5 | 2,571.1 | | 0.566; 0.5 |

**Only `uneven`'s share of Yrs meets its target.** 13 s allow 232 kB, and 60 s allow 1,172 kB. Before that change, on a shaped link and a loaded machine, the slowest tablets of seed 7 with restarts took 17.3 s for 319 kB
and 74.1 s for 1,409 kB. That is 0 and 2.3 s above the computed time, so the rows are limited by bytes. In the second run the link idled for about 1.6 s while the archive planned from a cold history.

A second search found no lossless change of more than a few percent. None of these was built:

| candidate | bound | why not |
|---|---|---|
| Overlapping the upload and the download | The idle time above | Both directions share the rate, and the plan needs the upload. |
| A shorter cut with restarts | 47 kB: 39 kB of nonces, and the rest for the lengths of the runs | A tablet needs both to decide whether it has a dot. The lengths take about 5.3 bits each. |
| The ids of forwarding records | 98 kB on `uneven`, as above | It needs slots without keys, which changes the item rules. |
| The values and stamps that an upload's moves carry | 8.7 kB on `reference`, 18.9 on `uneven`, 80.4 on heavy `open` | The archive would need the overwritten ones from its log, which has no index by stamp, or a further round trip. |
| Slot hashes of about 10 bits, with parity to resolve the ambiguous ones | Estimated at 0.5 to 1% | The models depend on the key, so a decoder would have to bind keys after the frame. |
| Better models of some class of slots | None found | I divided the columns by new, linked, known and referenced slots, and by their outcome. No class had an unexpected cost. |

The remaining distance needs [a visible difference that comes first](visible-difference.md).

## The repeated upload

In the run of the first table, the heavy `open` tablet uploaded 355 kB, and the archive then asked for another 225 kB (421 kB before those changes). **That has not occurred again, and its cause is not proven.**

The same tablet uploaded 355 kB once in every later run: with `8fb5ee7a`, and with `2adc5178` on shaped and unshaped links, with and without relay data, and with its repairs divided into shares.

- **The likely cause** is that the first table's build lacked `023a5785`. An archive then deferred all above 48 repairs, and the tablet wrote and uploaded them itself. This upload causes at least 64.
  That table's figures for `reference`, `uneven` and `open` are also 0.2 to 4% above those of `2adc5178`.
- **An ambiguous slot hash** would look the same. I estimate its probability at 1 to 2% for an upload of this length.
- **My wrong guess** was the limit on the models' memory. Beyond it an upload does hash slots that it has created itself, which the archive lacks. But that takes about 240,000 slots. I read this in the code, and did not reproduce or change it.
