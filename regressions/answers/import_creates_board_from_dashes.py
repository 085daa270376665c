"""An import creates nothing from the row of dashes that `sqlcmd -s,` and Markdown put below a header.

A faulty release created a board `-----` with an item `----`, without a warning. A board cannot be deleted.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

RULE = "" if IS_CONTROL else "-----,----,-----\r\n"

result, items = import_ids(f"board,item,title\r\n{RULE}A,t-1,Cut line\r\n")
check_condition(
    items == (["A/t-1"] if result.returncode == 0 else []), f"the import has created {items}: {result.stderr!r}"
)
