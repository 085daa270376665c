"""Expected: if two lines can be the header, the import refuses the file and names both (C19).
Once: after two filter lines and no blank line, the first is taken as the header, with a warning and exit status 0.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

result, ids = import_ids("Item,(All)\nCrew,(All)\n" + "\n" * IS_CONTROL + "Title,Item\nHose,h1\n")
check_condition(ids == ["D/h1"] or (result.returncode == 1 and not ids), (ids, result.stderr))
