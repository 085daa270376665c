# Item ids that the node generates

> A node generates numbered item ids, and the console uses them. They save 20% of an `uneven` catch-up. Clients that keep UUIDs gain nothing.

## Problem

UUIDs are 376 kB of the slowest `uneven` tablet's 1,426 kB, at 116 bits each. They are random, so no model shortens them.

## Decision

An id is `i`, the Unix time in seconds, the device and a serial number. [Items](../../docs/reference/items.md#generated-ids) has the format and the probability of a repetition.
The codec treats it as any numbered id, except that an upload names it by a hash. The id needs no stored counter, so generating one writes nothing.

The console asks for ids when a form opens, and uses a longer id of its own if it has none. So a write never waits for that request.

## Measurement

`fleet benchmark catch-up --unshaped --no-relay` on `uneven`, seed 2029, one run: 1,252,081 bytes with UUIDs, and 1,005,788 with `fleet generate --generated-ids`. That was before uploads hashed these ids.
The figures in [the account](catch-up-bytes.md) do not include this gain.
