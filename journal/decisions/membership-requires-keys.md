# Membership requires the keys

> A device is a member only if its keys lead to the first key and to that of each complete rotation. An incomplete rotation does not count, so a cut meeting takes no board from a member.

Testers showed two devices that were members without the keys of stored values: [a new one](../bugs/0.7/grant-precedes-keys-of-history.md), and [one that a rotation had omitted](../bugs/0.7/withdrawal-after-restore-omits-member.md).
Nothing was measured, and only the last option was built.

| option | result |
|---|---|
| Require the key of each known withdrawal | A withdrawal can arrive before a member's new grant. A meeting that is cut between them would hide the boards of a remaining member while it is offline. |
| List the remaining members in the withdrawal | It is exact, but at 1,000 members the statement exceeds its bound of 1 kB. |
| Count them in the withdrawal, and mark the rotation's grants | Chosen. A device that has all of those grants, and is in none, knows that it was omitted. |

The issuer still rotates for each device with a valid grant, whatever keys it has. So an omitted device can be withdrawn.

What remains: a member that has a withdrawal but not yet its new grant writes under the old key, as it did before the withdrawal arrived.
By reading, it also shows U+FFFD for a value from a member that has only another part of that rotation, until its grant arrives. No case shows either.
