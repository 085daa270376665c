# Who has it?

> A holder is confirmed only by its own report: by its last own entry, or by an age from a run that the archive's store continues.

## Problem

`shown` must never name a device that lacks the order. [The first design](device-reports.md) compared the entry count and the time of a reported age with the transaction's arrival, and trusted the author.
Release 0.5.0 confirmed a device wrongly in three ways:

| history | what it inferred |
|---|---|
| A task is edited, and then moves | That the holders of the edit's board are the task's crew |
| An archive is restored from an older backup, meets a tablet, and is restored from a newer one | That a greater count at a later time includes the transaction |
| The author is restored from a backup, or lacks the move that won | That an author shows what it wrote |

## Moved tasks

The archive follows each task of the transaction to its present board. A holder of that board must also have each move and repair that brought the task or its values there.
While a slot on the way awaits a repair, none of them is confirmed.

## Restored archives

| option | verdict |
|---|---|
| Compare the time too, as in 0.5.0 | Wrong: the discarded run is later in both. |
| Ignore ages from times at which the store was not running | Not built. It trusts the archive's clock, and relays lower an age's time to their own. |
| Accept only ages of the present run | Not built. Each restart would make the whole fleet unconfirmed. |
| **Each age names its run, and the store lists its runs with the entry count at their start** | Built. An age counts up to the start of the next run in that list, and not at all if its run is not there. |

A run's id is 28 random bits, and the store keeps 256. Ages from earlier releases have no run, so every holder is unconfirmed from the archive's upgrade until its next contact.

Four bytes in every age took an idle uplink from under 300 to 324 bytes in 1,600 s, which a test caught. An inventory now has one byte for the run of the previous one.

## Authors

| option | verdict |
|---|---|
| The author is always confirmed, as in 0.5.0 | Wrong after a restore. It also skipped the moves from before the last retention checkpoint, which only an age proves. |
| No exception | Built (508e4ea9) and replaced. I expected a direct meeting to confirm the author by its age. After an upload of 100 kB it did not under 3 of 4 link settings, and behind a courier it never does. |
| **A report names the device's last own entry, unless its age covers that** | Built. It confirms the entries of that writer, where no other transaction has moved their tasks. It costs one byte, and a dot while an own entry is that recent. |

An entry from before the author's last restart needs an age if the author has written since: a restart and a restore both start a new writer.

## Left

A report describes the past. A device that is restored after it stays in `shown` until its next one arrives.
