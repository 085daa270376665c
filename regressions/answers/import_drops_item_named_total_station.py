"""Expected: a row that can be an item or a total is imported, or the import refuses the file and names it (C20).
Once: `total-station` is dropped with a warning and exit status 0, if its count equals the sum of the rows above.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

result, ids = import_ids(f"item,title,count\nhose,Hose,{1 + IS_CONTROL}\ntotal-station,Leica TS16,1\npump,Pump,2\n")
check_condition("D/total-station" in ids or (result.returncode == 1 and not ids), (ids, result.stderr))
