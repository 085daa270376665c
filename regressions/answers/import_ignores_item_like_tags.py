"""Expected: a first row that can be column tags or an item is refused by its line. `--tags` selects either reading.
Once: it was ignored as tags, with a warning.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

TEXT = f"item,channel\n#A12,{'ops' if IS_CONTROL else '#ops'}\n#A13,night\n"
result, ids = import_ids(TEXT)
if result.returncode != 0:
    check_condition("line 2" in result.stderr and not ids, (ids, result.stderr))
    result, ids = import_ids(TEXT, "--tags", "keep")
check_condition(ids == ["D/#A12", "D/#A13"], (ids, result.stderr))
