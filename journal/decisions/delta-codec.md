# The delta codec

> Deltas keep whole slots and code them at assembly. They take 1 to 3% fewer bytes than transfers, 15% fewer in a burst, and a fifth of their CPU there. The targets of 10% and 120 ms are missed.

## Problem

Once an archive is fast, a catch-up's bytes at 20 kB/s are the p99, and its assembly is the archive's load. The prototype of epoch deltas took 16 to 21 times less CPU than a transfer,
but sent 9% more on `uneven` and 17% more on `reference`, and 41% more for real sentences. It could not code most slots that the product stores.
The targets were 10% fewer bytes than transfers, assembly in 60 ms (mean) and 120 ms (slowest) in the `uneven` burst, and decoding no slower.

## Method

`delta_accounts` plays hours 24 to 72 with 1.5 restarts a day, seals an epoch every 15 minutes, and gives six tablets both a transfer and a delta. Two are among the slowest 1%, so the six are not a fleet's mean.
It compares every decoded board with the archive's. Bytes exclude the cut, the upload and the lexicon's download. No network ran.

Seeds: `uneven` 80417, `reference` 80418, `hot` 80419, `open` with generated ids and 2,000 tablets 80420, day 13 80421 (`--hours 312 --full-traffic-hour 264 --meeting-rate 0.05`).
Only 80417 and 80418 guided the models of stamps and structure. The *sentences* are 212,824 distinct ones from Debian's documentation of Linux, Python and PostgreSQL.

CPU is thread time in a release build of the core with mimalloc, which a busy archive uses, but the example as committed does not. **The machine had a load of 25 to 170 on 32 cores,** and one binary's time varied by a factor of 1.7. Trust the ratios.

## Results

At 40b7094b. The rows without a CPU time, but for the sentences without a lexicon, are from 70d88c86, which has the same bytes.

| catch-up with a base | slowest tablet: transfer; delta, kB | delta, % of transfer, over the six | ms to plan; to assemble | ms to decode: transfer; delta |
|---|--:|--:|--:|--:|
| `uneven` | 1,302; 1,284 | 99 | 1,104; 307 | 535; 305 |
| `uneven` burst, four runs | 1,847; 1,575 | 85 to 91 | 1,642 to 2,026; 230 to 350 | 845 to 1,012; 380 to 416 |
| `reference` | 270; 263 | 97 to 98 | 428; 124 | 313; 160 |
| `uneven` with sentences | 1,153; 1,139 | 99 | 1,779; 573 | 1,161; 805 |
| `uneven` on day 13 | 1,311; 1,300 | 99 | 1,241; 278 | 717; 435 |
| `hot`, which has deletes | 703; 686 | 98 | | |
| Generated ids | 650; 644 | 99 to 100 | | |
| No lexicon: `uneven` | 1,352; 1,362 | 100 to 103 | | |
| No lexicon: sentences | 1,164; 1,152 | 99 to 100 | | |
| The last 12 hours, sentences | 270; 272 | 101 | | |
| The last 4 hours, `reference` | 10.5; 10.7 | 101 to 102 | | |

In the burst, the six tablets' mean assembly is 197 to 216 ms, against 1,009 to 1,193. The two smallest take 65 to 151 ms.

| slowest tablet, kB | transfer | compact | plain |
|---|--:|--:|--:|
| `uneven`, no base | | 1,802 | 7,074 |
| `uneven`, join | 3,131 | 2,928 | 10,961 |
| Day 13, join | 8,876 | 6,889 | 35,813 |

A whole archive after the burst has 4.6 million versions in 819 MB, of which the replaced ones take 150. Appending them took 23 CPU s.

## Values: coded at assembly, not once

The plan was a frozen text model, with which each value is coded once. Its download may not exceed 446 kB. The smallest form of a trained model that we have is its training text, coded by the model itself.

| bytes for a sentence of 104 bytes | download | |
|---|--:|--:|
| Frozen, trained on 196,824 sentences | 3,940 kB | 19.2 |
| Frozen, trained on 19,193 | 446 kB | 22.1 |
| Frozen, with the lexicon and 16,615 | 446 kB | 21.9 |
| **Adaptive with the lexicon,** in a response of 1,000; 4,000; 16,000 sentences | 79 kB | 24.1; 23.3; 21.9 |
| Adaptive without it | 0 | 27.2; 24.6; 22.5 |

Within the download limit, the frozen model gains nothing for the slowest tablets, and 6 to 9% of the text for small responses. It also needs a second coding of each value for tablets without the download,
a recoding of the store when the code changes, and a code in each epoch. So the static code is the existing lexicon, with any number of its parts, and values are coded at assembly.
That costs about a quarter of the assembly on generated text, and over half on sentences.

## The store: slots, not parsed records

The store shares each latest slot with the sealer's board, and interns nothing. So threads append without locks, a clone is a snapshot, expiry is local to a board, and no interning order can reach the bytes.
Parsing at assembly takes about an eighth of its samples in `perf`. A parsed store was not built. It would be a second copy of every slot, since the plain format and truncation need the exact ones.

## What each change gained

For the slowest tablet. CPU pairs ran side by side or in adjacent minutes.

| change | bytes | assembly |
|---|--:|--:|
| The first version, against the prototype's ratios to transfers on its seed | `uneven` 109% to 99%; `reference` 117% to 98%; burst 95% to 85% | About 4 times the prototype's share of a transfer |
| Of that, path compression | −3.7%; −2.6%; −0.6%; a join on day 13 −9% | Within the noise |
| Of that, a table of stamps by time, rows drawn without replacement, and dots after all uses | Stamps and dots 303 kB, where the transfer has 320 | |
| Of that, ids sorted across all boards, in a mixed radix | 343 kB for 366, but boards and births cost 29 more | |
| Keeping the lexicon's word table between deltas | 0 | About −5% of the samples |
| Prefetching, contiguous ids, sort keys without indirection, one walk of each chain, a cache of writers | 0 | 413 to 267 ms |
| Lexicon words without the adaptive model, and reused buffers. The benchmark took mimalloc in the same step. | +0.03% | 267 to 182 ms; values 72 to 42 |
| The board on which a field was written, as the context of its stamp and dot | −0.2%; `reference` −0.6% | Not measured |
| Training the value models on 384 KiB of the anchors' values | −0.1%; sentences −0.8%; no lexicon −1.0%, and −2.4% for a small tablet | Not measured |
| Replaced versions as patches | 0; the store takes 819 MB for 1,219 | +8% |

## What failed

- **Counting exchanges of tasks between boards in both directions** saved 0.2 kB, and was removed.
- **I expected 1 to 3% from the board of a write.** Naming it costs 5.6 kB of the 8 that it saves on `uneven`.
- **I expected the adaptive models to cost twice the prototype's histograms.** They cost about four times. The profile is flat: items 46%, values 24%, stamps 12%, dots 9%, planning and ids 9%.
- **A counter's stamp shared a row with a version, and gave its dot to a field.** The round trips of random histories found it.
- **Predicting from a forwarding record of the base** was not built: the receiver's can be compressed, and an epoch can have conflicts whose repairs come later. On day 13 a delta is still shorter than a transfer.

## What stands in the way

**Bytes.** Of the slowest `uneven` tablet's 1,284 kB, values take 486, ids 343, stamps 202, boards and births 112, dots 93, and the rest 48. The ids are random, the values cost what they do in a transfer, and the last three changes to the models gained 0.3% together there.
So 10% fewer needs less content, which changes merge rules. `codec_accounts --all` has estimated the candidates on another seed: no field stamps in the records of departed tasks (78 kB), hashed ids for those (97 kB), and no dots (93 kB here), which a tie rule needs.

**CPU.** The bytes were bought with it. At the prototype's 95%, the slowest tablet of the burst would get 180 kB more, which is 9 s. By the ratios, I estimate that assembly costs 0.15 s more for each of these six. On an idle machine it is not measured.

## Left to do

1. **Measure the main job** before more work on CPU. If the archives' queue matters, store for each version its stamps as small indices and its list of names, which the item models now derive from the parsed slot,
   and count that in `count_bytes`. The frozen model is the remedy for real text.
2. **Memory.** The latest slots are 669 of the 819 MB, and most never change. Let the sealer's boards be evicted like the shown ones, and let a row name its slot in a clone of that board.
3. **No base from before the first epoch** needs only each row's last epoch, and tombstones that expiry keeps.
4. **Decoding starts after the last byte,** and its peak memory is not measured against a transfer's. Bodies for ranges of boards would bound both, for 0.1% more bytes if the ranges follow incidents.
5. **Day 180** is not measured. Path compression is on in joins; one record for each task is not built.
6. **Deleting `codec/transfer/`:** `codec/delta` imports nothing from it, but uses `MAX_TRANSFER_MEMORY`, `models/values.rs` and `models/id_patterns.rs`. The test of compressed records compares with `compress_paths`, and `delta_accounts` with transfers.
7. `tests/mutants/run` runs no library tests, so the decoder's checks have no mutants. `versions::tests` covers them.

With `RIDGESYNC_CODEC_CASES=1500`, two older tests fail with "the dictionaries differ": `differences_of_concurrent_histories_round_trip` at seed 1137, and the entry stream's `concurrent_histories_round_trip` at 1310.
Both fail at b1624f98 too. A session then asks again without a dictionary. I did not trace them.
The tests of `versions`, with their mutation fuzzing, pass with `RIDGESYNC_CODEC_CASES=1000`.
