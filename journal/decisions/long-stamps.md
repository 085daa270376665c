# Long stamps

> A stamp that exceeds its 128 bits keeps its earlier elements in a table of the process, so four wrong clocks no longer misorder edits.

## Problem

A write keeps each element of the overwritten stamp that is ahead of its clock. The 128 bits held three further elements at distances of decades, and a full stamp merged its last two.
An edit that had to merge then beat a later one that had room (`four_fast_clocks_misorder_edits`).

## Options

Only the last was built.

| option | verdict |
|---|---|
| Every follower of a full stamp merges | A right clock's write after three fast ones is full too. Its followers would be ordered by the length of their chains. |
| A full stamp only raises its last counter | It fixes this case, and misorders two edits that are both before the last date. |
| 32 more bits, in the padding of the dot | It holds one more clock. |
| Intern every long tail | The table would grow with each write of such a field, for decades. |
| **Intern all elements but the last** | Writes that follow the same dates share a row. A stamp keeps its size and stays `Copy`. |

Every format already had a count of elements, so none changes. A comparison reads the table only if the first elements are equal and one tail is long.

## Left

A tail has at most 32 elements, and then merges as before. Without a bound, a clock that steps back before each write would lengthen a stamp without end.
Rows are never freed. Neither time nor memory was measured.
