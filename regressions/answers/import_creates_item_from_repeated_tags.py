"""Expected: a row of column tags creates no item.
Once: in two concatenated files, the tags below the repeated header become an item, without a warning.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

TAGS = "#item+code,#name\n"
result, ids = import_ids(f"item,title\n{TAGS}a,x\nitem,title\n{'' if IS_CONTROL else TAGS}b,y\n")
check_condition(ids == ["D/a", "D/b"], (ids, result.stderr))
