"""Expected: in a comma-separated file the count "2,000" is 2000, or the import warns or refuses (C20, C21).
0.4.0: the list "3,4" in another column selects the decimal comma for the whole file, so the count is 2, without a
warning.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

archive = Fleet().add_node("archive", is_archive=True)
board = archive.create_board("Cache")
shelves = "3" if IS_CONTROL else "3,4"
text = f'board,item,shelves,count\nCache,water,"{shelves}","2,000"\nCache,hose,5,40\n'
result = run_cli(archive, "import", "-", stdin=text)
assert result.returncode in (0, 1), result
if not result.stderr:
    item = archive.read_items(board)["water"]
    check_condition(
        item["counters"]["count"] == 2000, f'the row with the count "2,000" became {item}, without a warning'
    )
