# Stamps per register

> Each field and the location of a task takes a later stamp only from what it overwrites, and the bounds name a register of a task by its birth.

## Problem

0.6.0 gave an operation one stamp, and kept one bound for each id. Five cases showed a fast clock's date passing to other fields, to namesakes, and to all moved tasks.
[Clocks](clocks.md) has the part that no rule avoids: a write that follows a false date on its own register.

## Options

| Question | Option | Verdict |
|---|---|---|
| Several stamps in an operation | A stamp in each field | Changes every stored update. Not built. |
| | **A list of the fields that differ, flagged in the wall time** | Stored entries keep their bytes. Registers share the stamps that are not ahead, so skew rarely causes a list. |
| Coding that list | **None: such an entry travels without the models** | It needs a wrong clock. Its cost is not measured. |
| Bounds | One for each birth | Still dates the other fields of a moved task. |
| | **One for each register, grouped by task** | A statement that exceeds its size first gives its widest tasks one bound, and then raises the floor. |
| Rows between tablets | Fold those that both clocks have passed | The bug: both clocks can be fast. |
| | **Keep them until an archive replaces them** | |
| A floor that is ahead | Send every row | Rows cannot resume, so each meeting would repeat them until the date. Not built. |
| | **Know that the cut is repaired** | A cut that an archive has shown has each task's stamps on its board. A tablet that shows it needs the floor only for tasks that have moved since. An archive's inventory already has that cut, so right clocks pay nothing. |
| An archive's own commits | **No bound** | Its boards are such a cut. |

A task that shows no move also reads the bounds that name its own register, since a repair can settle the only key that shows the move.
A scan of the log counts only the entries of clocks that are ahead towards its limit of 262,144. Those from right clocks after a fast write no longer raise the floor.

## What failed

- A move that exceeds only the location lost to a reissued move in `late_reissue_splits_archives`. The write-off had removed that arrival, and only an edit's stamp remained of it.
  A task that may lack its arrival still exceeds its fields.
- The model found a tablet with evicted entries outside its bounds, in 2 of 400 seeds. By the code, an archive can learn archived entries from a tablet's inventory without bounds, and name them to others.
  A tablet now sends bounds to an archive that lacks their entries. The seeds stopped failing before that change, after an unrelated one, so they do not confirm it.

## Left

[All rows now precede the entries](resumable-bounds.md), so a floor is ahead only in the cases that are listed there.

| Limit | Why |
|---|---|
| A floor that is ahead still dates the tasks that have moved since the repaired cut | Their moves may be concurrent with an archived edit. |
| A full stamp | It now has [33 elements](long-stamps.md). Reserving room only moves the merge to an earlier element. |
| A board's name and closing in one request, and a task of 0.3.0 before its translation | They keep one stamp. |

## Cost

`fleet benchmark --seed 2029 --tablets 200 --hours 72 --tablet tablet-00000 --unshaped catch-up`, with right clocks, once each: 145,945 B before this round's fixes, and 145,968 B
with these and the others up to then. The share of these was not isolated. They add no field to the messages that right clocks cause, unless a stamp is in the last second.
