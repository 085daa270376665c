# Shift-change runs for 0.7

> d4fa744c against b9ba73a6: with 200 tablets the p99 rose from 78 to 86 s, a killed archive costs less, and four targets are missed.

## Method

Release builds of d4fa744c (before the speed work) and b9ba73a6 (after) ran on an otherwise idle 32-core virtual machine, an AMD EPYC. Each commit prepared its own directories, with `--prepare-only`.

```sh
cargo build --release --locked -p ridgesync-cli
B="target/release/ridgesync fleet benchmark"
S="$B shift-change --hours 72 --no-bound"
U="--workload uneven --gateways=false"
# 1
$S $U --seed 8123 --restarts-per-day 1.5 --sessions 200 --running-archives 2 --prepared-dir p1 --fault kill --timeout-s 280
# 2
$S $U --seed 3109 --sessions 200 --running-archives 2 --prepared-dir p2 --timeout-s 170
# 3
$S --seed 8123 --sessions 500 --crew-size 5 --running-archives 2 --prepared-dir p3 --loss-percent 2 --round-trip-ms 700,1400 --timeout-s 90
# 4
$S --seed 8123 --tablets 200 --sessions 10 --prepared-dir p4 --fault new-address,stall=20 --timeout-s 150
# 5
$B catch-up --hours 72 $U --seed 8123 --restarts-per-day 1.5 --slowest --unshaped --prepared-dir p5
```

- **Commands 1 to 3** ran alone, and the commits alternated. For lack of time, command 2 ran twice for each commit and command 3 once.
- **Commands 4 and 5 did not have an idle machine.** Both commits ran them side by side, while the other directories were being prepared. Command 4 used the kernel's default, BBR.
  Its packets were up to 53 ms late in the first runs, and up to 9 ms in the others.
- **The host was shared.** In the three rounds, the virtual CPUs waited for it for 1,114, 401 and 3 s in all with d4fa744c, and for 39, 106 and 4 s with b9ba73a6.
  So only the third round compares CPU times well, and it had only command 1.

Every run exited with 0, so all its devices ended with equal values.

## Every run

Runs are in their order. A pair `a/b` is the two archives. Seconds are until current.

| command | figure | d4fa744c | b9ba73a6 | target | b9ba73a6 against it |
|---|---|---|---|---|---|
| 1 | p50, s | 41.3, 40.7, 41.3 | 46.4, 42.5, 39.6 | | |
| 1 | p99, s | 78.1, 77.5, 78.0 | 86.9, 83.6, 85.6 | | |
| 1 | Last tablet, s | 91.2, 88.8, 90.1 | 93.5, 93.0, 87.9 | | |
| 1 | Median kB until settled | 909, 937, 893 | 908, 884, 902 | 1,100 | met |
| 1 | Archives' CPU, s | 154/150, 151/151, 146/157 | 193/194, 152/154, 146/145 | 140 | **missed** |
| 1 | Archives' peak, MB | 2,792/2,645, 2,655/2,722, 2,688/2,710 | 2,808/2,717, 2,847/2,774, 2,776/2,729 | 2,000 | **missed** |
| 1, kill | p50, s | 49.1, 54.5, 49.1 | 48.9, 45.5, 45.7 | | |
| 1, kill | p99, s | 100.1, 100.2, 99.5 | 98.2, 94.9, 95.1 | | |
| 1, kill | Each tablet's s more: p50 | 12.4, 17.1, 12.4 | 4.3, 2.1, 5.5 | | |
| 1, kill | Each tablet's s more: p99 | 37.0, 36.0, 32.9 | 34.5, 31.4, 33.1 | 10 | **missed** |
| 1, kill | The p99 less the p99 without a fault, s | 22.0, 22.7, 21.5 | 11.3, 11.3, 9.5 | the same 10 | **missed** in two of three |
| 1, kill | Archives' CPU, s | 224/118, 239/125, 192/109 | 111/225, 185/89, 193/94 | | |
| 1, kill | Archives' peak, MB | 2,769/2,813, 2,717/2,773, 2,732/2,829 | 2,834/2,822, 2,865/2,801, 2,864/2,797 | | |
| 2 | p50, s | 50.6, 45.2 | 41.9, 41.7 | | |
| 2 | p99, s | 83.7, 81.9 | 82.1, 81.9 | 90 | met, in two runs only |
| 2 | Archives' CPU, s | 178/208, 169/136 | 119/119, 127/123 | | |
| 2 | Archives' peak, MB | 2,590/2,678, 3,048/2,544 | 2,915/2,687, 2,912/2,756 | | |
| 3 | p50, s | 18.4 | 19.0 | | |
| 3 | p99, s | 32.7 | 34.2 | 25 | **missed**, in one run |
| 4 | New address: p99 of the s lost | 11.4, 6.5, 5.9 | 10.1, 6.3, 5.9 | 10 | met in two of three |
| 4 | Stall of 20 s: p99 of the s lost beyond it | 4.5, 4.0, 3.8 | 3.6, 2.6, 3.9 | 8 | met |
| 5 | Median of eight tablets, each alone, B | 1,475,586, 1,475,398, 1,475,564 | 1,441,060, 1,440,970, 1,441,152 | | |
| 5 | Their maximum, B | 1,547,862, 1,548,720, 1,548,274 | 1,527,877, 1,527,927, 1,527,960 | | |

## Findings

- **Without a fault, the p99 of command 1 got worse,** by 7.6 s at the median, and the ranges do not overlap. Command 2 shows no such change. The cause was not traced.
- **A kill costs the median tablet 4 s instead of 12,** and the p99 with the kill fell by 5 s. So more than half of the gain in the difference of the two p99s comes from the slower run without a fault.
- **The archives' CPU time in command 1 hardly changed:** 145 s against 152 s on average in the third round. Command 2 took less, but the host delayed the runs of d4fa744c more. The peak memory did not fall.
- **A lone tablet takes 2.3% fewer bytes.**
- No verdict on a target differs between the commits, except that one run of b9ba73a6 met the difference of the p99s.

## After the fixes of stalls and limits

Release builds of deee3629 (before the fixes) and 4378ae7a (after) alternated on an otherwise idle 32-core virtual machine, an AMD EPYC on a shared host, three times each and without a warm-up.
Before the first run, each commit prepared its own directories, with `--prepare-only`. The command is command 1 with a new seed and without the fault.

```sh
cargo build --release --locked -p ridgesync-cli
target/release/ridgesync fleet benchmark shift-change --hours 72 --no-bound --workload uneven --gateways=false \
    --seed 5749 --restarts-per-day 1.5 --sessions 200 --running-archives 2 --prepared-dir p1 --timeout-s 220 --log-dir run-logs
```

The p90 is interpolated from `current.time_s` in `run-logs/no-fault/tablets.jsonl`. Runs are in their order, and seconds are until current unless the row says otherwise.

| figure | deee3629 | 4378ae7a |
|---|---|---|
| p50, s | 39.2, 37.9, 42.7 | 38.3, 44.2, 35.6 |
| p90, s | 68.9, 70.6, 67.3 | 70.4, 68.7, 67.3 |
| p99, s | 85.0, 83.3, 87.1 | 83.7, 89.7, 84.0 |
| Last tablet, s | 87.6, 86.5, 91.1 | 90.8, 90.1, 86.3 |
| Median kB until current | 663, 679, 668 | 647, 656, 637 |
| Median kB until settled | 783, 820, 870 | 851, 822, 828 |
| Archives' CPU, s | 159/160, 156/159, 179/180 | 161/161, 172/174, 137/137 |
| Archives' peak, MB | 2,769/2,685, 2,841/2,800, 2,621/2,616 | 2,785/2,753, 2,575/2,634, 2,751/2,837 |
| Tablets' CPU, s | 464, 427, 516 | 420, 499, 369 |
| All values equal after, s | 114.6, 112.2, 109.0 | 115.2, 107.2, 111.5 |
| Virtual CPUs' wait for the host, s in all | 1, 13, 332 | 25, 444, 0 |

- **These runs show no cost of the fixes.** The median p99 is 84.0 s against 85.0 s, inside the range of deee3629. So are the medians of the p50, the p90 and the archives' CPU time.
- **The host delayed one run of each commit.** Those two have their commit's highest p50, p99 and CPU times, including the worst p99, 89.7 s with 4378ae7a. Three runs with this spread cannot exclude a cost of a few seconds.
- The median tablet took 3% fewer bytes until current, and the ranges do not overlap. Until settled they do.
- **Two targets are still missed:** the archives' 140 s of CPU in five of the six runs, and their 2,000 MB in all six.
- Every run exited with 0 and ended with equal values. No run had a fault or packet loss.
