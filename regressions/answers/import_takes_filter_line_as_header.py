"""Expected: a line above the header is ignored (C19). If it can be the header too, the import refuses the file and
names both lines, and `--header-line` selects one.
0.5.0: `Item,(All)` is taken as the header.
"""

from support.case import IS_CONTROL, check_condition
from support.imports import import_ids

name = "Crew" if IS_CONTROL else "Item"
# Each file, its ids, and the line of its header if that is ambiguous.
FILES = [
    (f"{name},(All)\n\nTitle,Item\nHose,h1\nPump,p1\n", "D/h1 D/p1", "3"),
    (f"Sorted by,{name},Ascending\nItem,2026,2027\nhose,30,40\npump,1,2\n", "D/hose D/pump", "2"),
    (f"{name},(All)\n\nItem,Count\nhose,4\npump,2\n", "D/hose D/pump", None),
]
for text, expected_ids, header_line in FILES:
    result, ids = import_ids(text)
    if header_line and not IS_CONTROL:
        names_lines = "line 1" in result.stderr and f"line {header_line}" in result.stderr
        check_condition(result.returncode == 1 and names_lines and not ids, (ids, result))
        result, ids = import_ids(text, "--header-line", header_line)
    check_condition(ids == expected_ids.split(), (ids, result))
