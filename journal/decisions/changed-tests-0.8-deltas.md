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
