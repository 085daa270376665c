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

## A withdrawal without its grant

| option | result |
|---|---|
| Refuse writes until the grant arrives | Rejected on paper. It breaks Available after a cut meeting. |
| Seal to a public key in the withdrawal | Rejected on paper. It protects earlier, but a mate that also lacks its grant could not read the value. |
| **Send withdrawals after grants, and seal only under a key whose withdrawal is known** | [Chosen](../bugs/0.7/member-writes-under-withdrawn-key.md). The engine orders statements by their first byte. |

## Forwarding a key

This was first rejected, since each device would accept keys from any member. Two signed fields remove that: the digest of a rotation's key, and the public key in a grant.

A member that has a later rotation, but lacks an earlier withdrawal, takes the withdrawn device for an omitted one, and the later key yields all earlier ones. So it forwards only when all of those rotations are complete.
A withdrawal of over 200 devices has several statements, so the count now includes the withdrawn devices.

Each of 1,000 members would issue its own notice. The ephemeral key therefore derives from the group's key and the recipient, which makes them one notice.
