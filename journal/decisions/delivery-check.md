# Which transactions must be delivered

> Which transactions must be delivered. Extended by round-trip-check.

## Problem

Promise 1 holds along every chain of meetings in which each meeting is long enough, and each relay accepts and still
retains the entry. The checker's flood was weaker than that in three ways, and blamed a correct engine in two.

| | The flood |
|---|---|
| Too weak | One drop on a full disk made a device no relay for the whole run (the review in [simulator.md](simulator.md)). |
| Too weak | A device with a small budget passed on only what it wrote, and only to relays. Half of the campaign's seeds have such budgets. In them, tablets owed each other nothing, and custody was never checked. |
| Too weak | What a meeting delivered did not count unless the pessimistic estimate called it long enough. If the author then lost its disk, a survivor could keep the entry to itself. |
| Wrong | A device was still credited with what it had dropped (seeds 9428 and 33660). |
| Wrong | A device with a small budget was credited with all that it was offered, and with the entries of its identity before a wipe (seed 18362). |

## Options

| Option | Verdict |
|---|---|
| Lower the device's frontier to its first dropped entry | Also excuses the later entries of that writer, which the device still holds. Not built. |
| Ask the simulator what each disk holds at the end | Trusts the engine with the fact under test, and does not work for real processes. Not built. |
| A bit set for each device | 150 kB for each set operation at full size, of which there are about 6 million (arithmetic). Not built. |
| The engine's `DotSet` | A defect in it would affect the engine and its check alike. Not built. |
| Ranges of entry indexes; three sets for each disk: offered, written, and visible with its causal past | **Chosen** |

The simulator compares the store's dots before and after `release_space`, so the engine reports nothing. A drop excuses
its entries only if none is the device's own, in its visible cut, in the true causal past of what it shows, or on a board
of its replica set. Any other drop is a violation at once, whether or not another copy exists. An unarchived entry that
leaves the store in any other way stays credited.

## Injected defects

Failing seeds of the first 1,000 of `fleet campaign`, with the old check (e22a32b) and the new one (3467ce4). Without a
defect, none fails.

| Defect in the core | Old | New |
|---|--:|--:|
| `release_space` also drops custody entries: `waiting` is `whole` less `find_evictable()` | 1 | 109 |
| With a budget under 10 kB, the inventory lists only the device's own unarchived entries | 2 | 63 |

The corrections below cost no detection: on the same core, the check of b288221 fails 109 and 63 seeds. On that commit's
own core it fails 108 and 30. Why the second defect does less harm there was not traced.

The new check also fails the released engine (b39402b) in 38 of 3,000 seeds, each for dropping an entry on a joining board.
In seed 20900 that was the last copy, so the review's verdict on that seed, a false positive, was too mild. e22a32b fixed it.

## What the first version got wrong

The checker assumes less causality where a history is ambiguous, which cannot invent a safety violation. It can invent an
undelivered pair. In seed 17563 a tablet with a budget of 0 took snapshots that included an archive's repair, wrote, met
another tablet, and lost its disk. The message trace shows that neither tablet ever held that repair, so the chain lacked
capacity. But no change stream had listed the repair, so the checker saw no dependency. For delivery only, an entry now
also waits for the repairs in the cuts of its author's snapshots.

In seed 38297 an injected fault damaged an author's own archived entry. Its only peer lacked that entry and had a budget
of 2,000 B, and the author was then wiped. The flood still credited the author with the entry. The injector now records
the dot that it damages, and only that dot is removed.

An independent review found that an archive never owed what a short meeting had brought it, because the rule for trimmed
entries applied to archives too. It no longer does.

## What is still left out

- Clients do not know a repair's boards, so that rule also waits for a repair that the snapshot did not show.
- Delivery is judged at the end of a run. An entry that one chain fails to carry and a later chain delivers counts as delay.
- A device with a small budget owes no peer an archived entry of another writer, since it may hold it trimmed.
- A meeting does not count while a disk fault is pending on one of its devices, or after an interruption. What it makes
  a device show does count, up to 512 devices. Above that, the events would take up to 32 B for each of 183 million pairs.
- A relay stays credited with the archived entries that it evicts. That errs towards blaming the engine, and the final
  meetings with the archive make it harmless.
