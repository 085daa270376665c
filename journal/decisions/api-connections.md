# Half-closed clients, JSON memory and exact numbers

> Half-closed clients, JSON memory and exact numbers.

## Half-close

hyper cancels a request when its client ends the stream. Of 20 half-closed requests 18 took effect and none got a response.

| option | result |
|---|---|
| `half_close(true)` alone | Closing the connection no longer ends a meeting, which the console and Ctrl-C rely on. |
| Cancel only `/v1/sync` at the end of the stream | A half-closing client can never sync. |
| Send `100 Continue` once a request with an ended stream has run for 200 ms | Chosen in 0.4.0. It wrote to the socket beside hyper, so it could land inside a pipelined response, and HTTP/1.0 needed a second trick. A closed socket answers with a reset, and a half-closed one does not. `102` was rejected because Python's `http.client` skips only 100. |
| Always start a meeting's response early, and write spaces | A join by name learns only after its first session whether the name exists, so every client would lose the status 400. |
| Probe with TCP urgent data, which a client's reads skip | Reasoned only: an SSH tunnel drops it, so Ctrl-C would no longer end a meeting there. |
| Start the response early only once the client's stream has ended | Chosen for 0.6.0. Every byte passes through hyper, but such a client got a late error with status 200. |
| Send the first bytes of the status line, one at a time | Chosen. Every response starts with `HTTP/1.`, and hyper's copy of those is skipped. A byte is sent only after hyper has flushed, so it lands in no earlier response. The seven last for a minute, and TCP keep-alives follow. |

## JSON

serde buffers a tagged enum, so a refused body of 16 MB took 270 MB. A hand-written `Deserialize` for `Operation` would fix that body, but not 1.4
million valid fields, nor other endpoints. One lexical pass before the parser bounds every body at 300,000 values, which is about what fits in a
transaction of 1 MiB.

The same pass sees each number's text, which serde has already rounded when a visitor gets it. `arbitrary_precision` would change every
`serde_json` user in an embedding app. The rules that were considered:

| refuse a number if | wrong for |
|---|---|
| It is an integer beyond 64 bits | `9007199254740993.0` and `1e-400` still change. JavaScript prints 1e20 as an integer. |
| It differs from the shortest form of its double | `0.10000000000000001`, which C's `%.17g` prints for 0.1. |
| It is neither the shortest form nor, with a fraction or exponent, a correct rounding of its double | Chosen. |

## Connections without a response

Twice on an overloaded machine a connection ended without a response, once around a pause of the node. No log survived. The code closes one only after 120 s without a request, at a stop, or if 256 newer ones await their
token and it has had 3 s. A pause counts toward those 3 s, so I expected that to be the cause. It did not reproduce: with 32 and with 600 clients and 25 pauses of up to 3.5 s each, all 10,099 commits were answered, at a load of over 100.
