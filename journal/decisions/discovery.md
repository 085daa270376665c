# Whom to dial in a camp

> Whom to dial in a camp.

## Problem

200 tablets on one Wi-Fi must all stay connected, without 19,900 sessions, without a coordinator, and while
devices walk away without a goodbye.

## Options

| option | verdict |
|---|---|
| Dial k random devices | Connected only with high probability. Not built. |
| Dial the devices 1, 2, 8 and 32 ranks ahead in a sorted list | Exact degree, but one arrival shifts dozens of devices' choices, and each new session costs a handshake and a round of requests. Not built. |
| Dial the successor on a hash ring, and the first devices 1/64, 1/16 and 1/4 of the ring ahead (chosen) | The successors connect the camp, and an arrival changes few choices. The number of accepted sessions is bounded only statistically. |

## Measured

200 processes of a development build in 20 network namespaces on one bridge, on a machine with a load of
about 100 on 32 cores, so the times are upper bounds. One run of each version.

| | first version | with a 25 s timeout |
|---|--:|--:|
| Sessions per device: least, mean, most | 4, 7.9, 19 | 4, 7.9, 19 |
| Sessions opened while the 200 start one by one | 1,839 | 1,909 |
| One edit until a poll of all 200 shows it | 1.8 s | 2.1 s |
| The same for the other 40, right after 160 are unplugged | 98 s | 42 s |
| The same for all 200, right after those are plugged in again | 4.1 s | 0.8 s |

The first version kept dead neighbors until the satellite timeout of 100 s. Discovered sessions now end after
two missed keep-alives. The remaining time goes to dialing departed devices one after another, since their
mDNS records outlive them. A device that has failed is dialed only on trial, beside its replacement, so a
retry never reopens the ring. Ten seconds after the return, the mean was 10.7 sessions and the most 32.
