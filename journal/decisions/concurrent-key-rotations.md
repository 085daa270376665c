# Concurrent key rotations

> Each rotation has a random id and its own key, and members seal under the combination of all latest keys. So two withdrawals that do not know of each other both hold.

**Problem.** The keys of a group formed one hash chain, indexed by a counter. A restore of headquarters repeats the counter. Two rotations then have one key, and each gives it to the
device that the other withdraws. The first design had assumed that outdated copies can only leave a member without a key.

| option | verdict |
|---|---|
| Let a withdrawal win against a rotation's grant | The API would hide the boards, but both devices would hold the key of all later values. |
| Take the epoch from the clock | The later rotation still gives its key, and with the chain every earlier one, to the device that the earlier has withdrawn. |
| Refuse writes until the operator rotates again | Safe, but crews could not write for days. |
| **Independent keys, combined by the writer** | Chosen. Each withdrawn device lacks the key of its own withdrawal, so it cannot derive the combination. Nobody has to act. |

None of the rejected options was built.

A rotation publishes the keys that it replaces, encrypted under its own. So a grant is still one key, unless rotations are concurrent, and the next rotation merges those.
The same links decide membership: a device is a member if its grants lead to the key of each of its withdrawals. A rotation that did not know of a withdrawal has no link to it.

A value names its keys, at 4 bytes each, in place of a 2-byte epoch. A name of 700 bytes fits its limit with up to six concurrent rotations. Deriving a key takes one hash instead of up to 65,535.

**What remains.** Two devices that concurrent rotations have withdrawn can derive the combination if they pool their keys, until the next rotation.
A device that was granted in ignorance of a rotation lacks that key until `grant` is repeated, as before.
