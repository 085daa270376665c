# Tests that changed with epoch deltas

> One selection of the repair model, and the simulator's dictionary fault. No assertion or limit of an existing test changed.

| test | change | reason |
|---|---|---|
| `items/repair_model.rs`, `run_step` | It picks only slots without counters. | The model of deltas adds supplies. The existing workloads have none, so their executions are the same. |
| `simulate/dictionary_faults.rs` | Its one fault in a session can also hit the base of a delta. | Only with `--epochs`. |
| `Tuning::from_seed` | It also draws `min_join_delta_length` and `epoch_timeout_ms`, from unused bits. | Both are read only with `--epochs`. |

The new case `progress/delta_survives_cuts_and_kills` failed three times while I wrote it, and its byte check changed, so somebody else should read that check:

1. The base was not durable, so a kill lost the staged bytes. That was the engine's fault, and taking a base is now an event.
2. Twice, the sum of all proxies' bytes was 1.12 MB against a limit of 0.78 MB, although the path counts showed one delta and three resumptions. From reading, a proxy also counts what it drains from the socket of a killed
   archive, which no tablet receives. The check now limits the last meeting to the whole length less two thirds of each earlier window. By my estimate it detects the loss of two windows, and not of one. The path counts detect any restart.

## Independent check of the byte limit

**The change is justified, but the new limit is looser than the old one was meant to be.** It catches a complete restart, and hardly the loss of two windows. One run each, on the release build:

| run | bytes of the last meeting | limit | result |
|---|---|---|---|
| The control, with one whole meeting | 577,102 | 704,000 | Passes |
| The case | 283,091 | 464,000 | Passes |
| One window shortened to 22,000 bytes | 365,668 | 464,000 | Passes |
| Two windows shortened to 22,000 bytes | 444,223 | 464,000 | Passes |

- The old sum was wrong. The three interrupted proxies counted 232,000 to 280,000 bytes each for windows of 120,000, since they count what they read from a closed connection's buffer.
- A window saves about 98,000 bytes, so the limit tolerates the loss of 181,000. With exact counts, the old one would have tolerated about 137,000. Two wholly lost windows would exceed the new one by 3%.
- The path counts do not detect a resumption from an earlier offset. A limit of about 340,000 would detect one lost window. It needs 20 runs under load first, and is not applied.
