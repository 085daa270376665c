# The SDK: logs, coroutines, saved peers and network changes

> No foreign code runs on a node's thread. Logs pass a bounded queue, and Kotlin's coroutines wrap the blocking calls with a cancellation token. Saving a peer is explicit.

## Problem

An embedded node discarded every warning, forgot its peers at each restart, and waited for timeouts after a network change. Kotlin had only blocking calls,
and Python no package. Programs written for 0.5.0 must behave as before. The [manual](../../docs/reference/bindings.md) has the result.

## Options

Only the options in bold were built. The other verdicts are by reasoning, and by reading UniFFI 0.33's templates.

| question | option | verdict |
|---|---|---|
| Logs | Call the app on the thread that logs | That can be the writer, or hold a lock. A callback that commits would deadlock, and one on a tokio thread would panic in `block_on`. |
| | The app polls for records | It is safe, but each app needs a thread and a loop to see a warning. |
| | **A queue of 1,024, and one thread for each logger** | A blocked logger costs records, which are counted. It cannot block its successor. |
| Python's exit | Nothing | CPython ends a thread that takes the GIL during finalization with `pthread_exit`, which would unwind through Rust frames. |
| | **`set_logger` waits for the running call, and the wheel calls it from `atexit`** | The wait is bounded at 5 s, so that a blocked logger cannot prevent the exit. |
| Coroutines | UniFFI's async functions | No thread waits. But the generated file then imports kotlinx.coroutines, which breaks the build of each 0.5.0 app without it. The waker also calls into the JVM from the writer thread. And each call needs a second name. |
| | Blocking calls with short timeouts | Idle flows wake the tablet, and `cancel_syncs` ends other coroutines' meetings too. |
| | **A Kotlin class over the blocking calls, and a `Cancellation` argument** | Each waiting flow costs a thread. Python and Swift can cancel one meeting as well. |
| Saved peers | Save each `add_peer` | 0.5.0 documents that a restart forgets them. A program that adds each camp's gateway would collect addresses forever. |
| | A flag on each peer | Removing must then write to disk, and `remove_peer` cannot report a failure. |
| | **A flag on the change** | Without it, adding and removing both last until the restart, as before. |
| Their storage | The store | It has a mirror and a recovery, but needs a change in the core. |
| | **A file with a checksum** | An app can recreate the list, so damage is reported and the node starts. Without the checksum, a flipped bit is another valid address. |
| A lost local address | List the interfaces | It omits addresses such as 127.0.0.2, and a failed listing would look like a loss of all. |
| | **Bind a UDP socket to it** | Only `EADDRNOTAVAIL` ends a session. |
| A dial in progress | Restart it | A satellite handshake takes 1.4 s or more, so frequent notifications would starve it. |
| | **Dial beside it** | At most one more attempt for each peer |
| The wheel | maturin | It is the usual tool, but runs Cargo itself, so CI would build the crate again. |
| | **A hatchling hook that packs Cargo's output** | The wheel has the builder's platform tag, and is no manylinux wheel. |

## What was easy to miss

- A new discovery daemon never reports the loss of the former network's devices. They would be chosen as neighbors, and each dial would time out, so a
  network change drops the candidates that have no session.
- `withContext` discards its result if the caller was cancelled meanwhile. A node that was started that way would keep its data directory locked until a garbage collection.
- `Dispatchers.IO` has 64 threads, which 64 waiting flows would use up. A `limitedParallelism` view has threads of its own.
- A first test of tags created a task's id again while the task was on another active board. That fails with `item_exists`: an id is free only after the delete.

## Measurements

From Python, with the development profile, on loopback and a shared machine of 32 cores with a load of about 70. Compared variants ran alternately.

| what | result |
|---|---|
| The next dial of a live peer after six failures, with and without `notify_network_changed` | 0.4, 0.5 and 0.7 ms; 3.7, 5.4 and 5.9 s |
| From `Cancellation.cancel` until a `sync` in its handshake has returned, 20 times | median 0.4 ms, at most 0.8 ms |
| `add_saved_peer`, 30 times | median 10 ms, at most 32 ms |
| `find_rows_json` of 40,000 rows, with and without tags, 5 times | median 81 ms; 22 ms. So tags are optional, as in the HTTP API. |
| `.ci/aarch64` without a cache, 10 jobs | 8 min 46 s, and 42 CPU minutes |
