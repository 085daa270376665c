"""Expected: subtotals create no boards (C20). `B Total,1,5` can also be an item, so the import refuses the file and
names the line. `--totals` selects either reading.
0.5.0: the subtotal of a board with one row creates a board, and so does the next.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

section, total = ("B,c,2\nB,f,3\nB Total,2,5\n", 6) if IS_CONTROL else ("B,c,5\nB Total,1,5\n", 5)
text = f"board,item,acres\nA,a,40\nA,b,2\nA Total,2,42\n{section}C,d,1\nC,e,2\nC Total,2,3\nGrand Total,{total},50\n"
expected_ids = ["A/a", "A/b", "B/c", *["B/f"] * IS_CONTROL, "C/d", "C/e"]
result, ids = import_ids(text)
if not IS_CONTROL:
    check_condition(result.returncode == 1 and "line 6" in result.stderr and not ids, (ids, result))
    result, ids = import_ids(text, "--totals", "keep")
    total_ids = ["A Total/2", "B Total/1", "C Total/2", "Grand Total/5"]
    check_condition(ids == sorted(expected_ids + total_ids), (ids, result))
    result, ids = import_ids(text, "--totals", "skip")
check_condition(ids == expected_ids, (ids, result))
