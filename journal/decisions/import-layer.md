# The import layer

> Reads hide an import behind an earlier create.

## Problem

An import added fields to an item that had not reached its device, doubled a counter that `add` had begun, and beat a clock that read 1970.

## Options

None of the rejected ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| How to flag an import | A further stamp element: about 4 bytes for each imported item. | A reserved range of stamps. Every ordinary write follows its end, whatever its clock reads. |
| Imports of 0.5.0 | Hiding them too: an upgrade would change items. | They keep the other half of the range, and are never hidden. New imports are dated from 2020 to 2088. |
| Where to hide | In the merge: a later create can change the verdict. | In `Slot::parse_shown`. Moves carry hidden values, so the conflict follows its task. |
| An `add` that begins a counter | An initial value of 0 above imports: it would also beat an import that is not hidden. | A reserved tombstone of about 20 bytes, which changes no format. |

## What failed

A retry can find a counter begun that its first commit began. The two entries then differed by the tombstone, and both counted. The comparison of copies now skips it.

## What a slot does not know

A slot has only its latest create, so an import between two creates showed its fields. An `add` of an earlier release has no tombstone, so its counter was doubled.

| Option | Verdict |
|---|---|
| Hide an import behind every other create | Rejected on paper. It drops the fields of an import that came first. |
| Every create records its time in a reserved field | Rejected on paper: about 20 bytes for each item, and old slots lack it. |
| Derive a marker in the merge | Rejected on paper. A difference does not say which release added to a counter, and an upgraded slot would differ from a replayed one. |
| **An archive, or a tablet that knows of none, finds both in its log, and writes the marker in a repair** | Chosen. No format changes, and only slots with a merged import cause a search. |

A tablet that receives all those writes before that repair shows the import's values until then.

## Left

The conflict lists only the hidden values. Those that a write has overridden lose under any clocks, and history has them.
