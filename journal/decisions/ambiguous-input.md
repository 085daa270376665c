# Input with two readings is refused

> An import refuses a file with two readings, and the API an integer that it cannot store exactly.

## Problem

The CSV reader chose one reading, and at best warned. `Item,(All)`, a pivot table's filter, is a valid header, and `B Total,1,5` a valid item on
a board `B Total`. Each rule that 0.5.0 added for such lines also matched valid rows ([bugs](../bugs/imports.md#import-rules-match-valid-rows)).
A wrong import creates boards on every device of a fleet, so a warning comes too late.

## Options

| option | result |
|---|---|
| More words and layouts in the rules | Not tried again. No rule can separate two files with equal bytes. |
| Refuse each file with a second line that has a cell `Item`, or a row with a total word | Rejected by reading the existing cases: it refuses `item,type / a,Item`, `SUM,ENG 51` and `Type:,Item / Kit,a / Kit,b / Item,c / Kit,d`, which are plain tables. |
| **Three outcomes: certain, ambiguous, ordinary** | Chosen. What 0.5.0 documented as ignored stays so, and an ambiguous file is refused with the option that settles it. |

A later line competes for the header if it has rows below it, and follows the first candidate directly, follows a blank line, is wider, or names two
roles. A row in the middle of a table with the table's form stays a row, with a warning. That is the remaining guess: two filter lines with
no blank line before a header of the same width are read as a table, unless the first has a value in parentheses.

A row is an ambiguous total if it has a label and a number, or a whole number as its id beside a label that is made from the cell above
(`Crew 7 Total` below `Crew 7`). The row count that 0.5.0 required is no longer needed for that, and it was the cause: one missed subtotal shifted the
counts of all later ones. An export escapes such labels, so that it never needs an option.

A row of hashtags below the header was at first always ignored, which dropped the item `#A12,#ops`. Refusing every such row would need an option for each tagged file. So the item cell decides:
the row is certain if that is empty, repeats the column's name, or is a standard tag with an attribute. Any other needs `--tags`.

## Long integers

0.5.0 accepted 89014103211118510000, because JavaScript prints a double that way. It is also a SIM card's number, whose stored value ended in 80.
The two cannot be told apart, and the refused client can send an exponent, whereas the changed id was silent. So it is refused.
