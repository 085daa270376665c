# The HTTP layer

> Streamed reads, errors, OpenAPI and idle connections.

Figures are medians from `cargo bench --package ridgesync --bench http`, which `fleet benchmark features` has since replaced, on a 32-core machine with a load average of 40 to 130.

## Large reads

An archive's snapshot is 237 MB of JSON (2.2 million items). It must not occupy an async thread or exist in memory as a whole.

| option | result |
|---|---|
| Build the response and serialize it | Not built. It holds every item as maps of strings; the client's parsed form of this snapshot takes 3 s to build. |
| A blocking thread that writes into a bounded channel | Not built. Each stalled client would hold a thread. |
| A resumable writer: one 256 KiB chunk per blocking task, straight from the slots | Chosen. 1.35 s. A stalled client holds no thread. |
| Also copy text that needs no escapes, instead of passing it to `serde_json` | Chosen. For 220,000 items, alternating: 156, 122 and 150 ms before; 115, 110 and 110 ms after. |

The full read now takes 1.09 s. Hashing the same slots takes 0.45 s, so parsing slots is a large part of the rest. Serializing
boards in parallel was not tried, because it would take cores from sessions.

## Conflicts

The console asks for conflicts after every change, and the first version parsed every slot: 15 ms for 600 boards, 484 ms for 20,000.
A cache per board was rejected, because it would keep old board states alive. A flag in each slot's first byte gave 1 to 2 ms and 60 ms.

A screenshot showed one superseded move three times, once per involved board. The endpoint now lists it once, and omits it after the
task has left the winning board.

## Error paths

Serde buffers an internally tagged enum, so `serde_path_to_error` stops at `ops[1]`. A refused body is parsed again without the tag,
which gives `ops[1].delta`. Valid requests pay for neither. Serde also accepts an array for a struct, so a body must start with `{`.

## OpenAPI

Validating real requests and responses against the generated schemas passed at once, yet `openapi-spec-validator` refused the document:
utoipa 6 omits an empty response description, which OpenAPI 3.1 requires. The test now checks for it.

## Scans

For 20,000 boards. The later figures are from two runs, at different loads.

| request | before, ms | change | after, ms |
|---|--:|---|--:|
| The oldest item with its last change | 132 | Up to 8 threads scan the log | 34 and 60 |
| Conflicts | 60 | Each board counts its flagged slots, so most boards are skipped | 23 |
| | | Also no lookup and clone of each board | 7.6 |
| Search of 200,000 items | 105 | ASCII text is compared without a lower-case copy | 48 and 58 |

For 600 boards the last change took 5.4 and 12 ms, against 4.7 ms, since it now starts a thread. It is still linear in the history.
An index by item would cost a write for each operation. A binary search by stamp reads a block for each writer, which for
4,000 writers is a large part of the log. Neither was built.

## Idle connections

`axum::serve` has no timeouts, so the server uses hyper directly. A plain limit on connections would let idle ones lock the user out.
Instead a new connection closes the oldest that has not shown the token, with the same code as on the peer port.

Closing the oldest connection at once failed too: a client that opened 600 connections together lost some before their first
request was read. At the bound, `accept` now waits until the oldest has had 3 s. The console's test of 600 boards shows both.
