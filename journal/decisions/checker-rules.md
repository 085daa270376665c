# The checker's rules

As of release 0.4.0. [Test tools](../../docs/internals/tools.md) has the commands.

## Promises

The checker never looks at the engine's dependencies or stamps. Transaction A *happens before* B if B's device had
written or shown A before B, or through any chain of such steps. Shown means listed in the change stream, or within the
visible cut of a board that was activated, changed by a snapshot or a state transfer, or read after a restart.
Reads verify both claims.
The engine's own repair entries carry happens-before like any transaction.

| promise | violation |
|---|---|
| `saved` | A restart lacks a transaction that was acknowledged or shown (after a restore: before the backup). A read lacks an acknowledged write. An archive names an entry as missing, and writes it off, after meetings could bring it. Two transactions have one id. A full disk (in the simulator) drops an unarchived entry that the device wrote, that is visible or precedes what it shows, or that touches its replica set. |
| `atomic` | A board lacks the addition or move of a transaction that the device shows, or has one of a transaction that it does not. |
| `causal` | After any step, an active board lacks a transaction that happens before one that is shown. |
| `convergent` | A count is not the sum of the shown additions. A field or location is not that of a write that nothing shown overwrites. Two devices differ with the same transactions. A task ends on two boards, or on none. |
| `available` | A write on active boards is refused without a reason in its items, limits or disk. A write or read outside the replica set succeeds. A board vanishes without a leave. |
| `join` | A snapshot misses a transaction that precedes what the device shows, or shows half of one. A join stays open although a holder could serve it. |

In every read with items, a task that is moved concurrently with another operation must keep these rules, or it violates `atomic`:

- It is on at most one of the device's boards, and on none that a move which the device has applied left.
- It has no value that an edit overwrote which the device has applied, on whichever of its boards.
- If the device stores the boards of its create and of every operation that it has applied, the task is on exactly one of them unless it is deleted. It has
  every edit, and is not pending.
- It may be deleted, whatever followed, once a delete that is concurrent with one of its moves is older than the retention period.
- Otherwise it may be pending, but not absent if each board on which it can be is in the read.

The equality of such boards is checked at the end: on each *settled* device, which
a chain of meetings reached after the archive's last change. Without an archive, all devices are settled once they have
exchanged everything and nothing has changed for 72 hours. The report says how many were.

## Undelivered transactions and the lower bound

The *lower bound* floods each transaction over the same meetings, outages and faults with unlimited bandwidth and no
latency, also through meetings that overlap. It covers the same (transaction, holder) pairs as the measured delay: those
that reached a board while it was active on a device other than the author.

A missing pair is *undelivered* if a second flood delivers it and its causal past. Other missing pairs are
*unreachable*, and are no failure. That flood uses only meetings that are long enough for all that is due in them,
uncompressed, at their share of the link, and during which no disk fault is pending.

| device | takes | passes on |
|---|---|---|
| Any | The transactions on its active boards, with their causal past | What it wrote. What it has taken or shows, with the causal past, until an archive has it. |
| With *room*: a budget for the state of the boards of all tablets that can reach it other than through an archive, in three quarters of it, and every unarchived entry | Also unarchived entries, requests, and the answers to its requests | Those |
| With a budget that holds the whole run, or the default | Also archived entries, unless the link is an uplink and the device no courier | Those, until one retention period after an archive first showed them, or until a disk fault |
| An archive | Everything | Everything, also what a shorter meeting brought it |

An *uplink* is a link that is declared metered, or that gives the meeting at most 250 kB/s. Metering, expiry, eviction and a new
gateway each delay an archived transaction by one *round trip*, and never excuse it:

1. At each meeting a tablet requests its boards. Devices with room pass the request on, over any number of hops.
2. The first archive that it reaches answers with all that it shows then.
3. The answer returns through devices that already had the request. It is due at the tablet, with its open joins, unless the tablet has
   activated a board that it joined, lost its disk or had news of a write-off since the request.

A tablet that stores all of another's active boards answers it in a direct meeting, on any link and whatever it has evicted.

Up to 512 devices, the same rules are applied at the end of each meeting. A pair that is due and not shown then is *late*.

An archive that has lost its disk requests a refill in the same way, of all that its peers know to be archived, and each author answers. A device need not pass
on an entry that the simulator has damaged, or that a full disk made it drop, until it is offered that entry again.

## Limits of the checker

- Clients do not see stamps, so any of several concurrent writes may win, as long as all devices agree.
- Values are compared by hash. A wrong field escapes with a probability of about 1 in 65,000, and a wrong count or a
  differing board with 1 in 4 billion.
- Fields are checked only in reads recorded with their items. Above 64 devices, the final reads of the archives (or of
  two holders of each board) are; the others are checked for their counts, and for equality.
- The items of a commit whose outcome stays unknown are exempt.
- Clients cannot tell apart two items that were created independently with one id. Each value must be one that was written to the id, and at
  the end a create that follows every delete must still exist.
- Clients do not see which repairs a snapshot shows, so for delivery a transaction follows all those in the cut of its
  author's snapshots. Above 64 devices, only those of archives and of the boards' writers count.
- Above 512 devices, the second flood does not credit a tablet with what it showed after a shorter meeting.
- A late pair fails only `fleet campaign --deadlines`. A meeting that is too short for a transfer counts for none of it.
- Only archives answer requests through relays, so without one a relay owes no archived entry through an uplink or after its expiry.
- A written-off transaction may take effect or not. Its items and its boards' counts are checked only for equality at the end, and
  after the write-off its causal past may appear after its successors. That past is due once a chain of meetings could bring it.
- Memory is about two bits for each device and transaction, on top of the scenario. Ten times the default fleet does not fit.

## History files

Each shard writes `*.history` files, and `fleet check SCENARIO PATH...` takes files or directories. It fails if a device
has no history, or if a file belongs to another scenario. Several files can hold one device, and a last frame that was
cut short is ignored.

A file is `RSHIST02`, the scenario's 64-bit fingerprint, and frames that are each a 64-bit length and a zstd frame.
Commits refer to the scenario's events, ids are differences by writer, and reads are hashes, so a history takes about
half a byte for each (transaction, holder) pair.
