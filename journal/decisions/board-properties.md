# Renaming, closing and accepting

> Renaming and closing boards, and accepting conflicts.

All three must pass gateways, survive state transfers and converge. They are fields of the slot with the empty id, which clients cannot
name. Entries update it without creating it, so no board shows it, and neither the codec nor a session needed a change.

## Reporting an edit that was in flight

| option | result |
|---|---|
| Edits with a later stamp than the closing | Misses the usual case: an offline edit from before the closing. |
| Edits that a device applies after the closing | Depends on the order of arrival, so devices disagree, and a gateway brings both in one step. |
| The closer's cut | About 32 kB, and useless on a tablet whose log has gaps. |
| One hash of the board | Does not name the item. |
| **A fingerprint of each item** | 6 bytes per item, once. The list of conflicts is a function of the board. |

The first version kept fingerprints in a set. On a board of 30,000 empty tasks, 31 had the 24-bit id hash of another and were reported
falsely. They are now counted.

A tablet first waited until the board's heads were archived. After a direct meeting it kept the board, since an archive's own entry
counts as archived only at the next meeting. Adopted entries now count too.

## Lost responses

A lookup alone cannot say "not saved": a paused node still has the request in its socket. Resending until it succeeds applies a draw
that the user has given up. So `POST /v1/requests/resolve` returns the outcome or cancels the id, in the writer's order, and the console
keeps its forms disabled until then. Creating a board stayed outside the log: as a transaction it would have given every board a
property slot and changed every client's count of unarchived edits.
