"""Expected: `1.23457E+17` in a column without a declared type is an error (C22).
0.4.0: it is stored without an error or a warning if another cell of the column is an identifier, such as `0412`.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

node = Fleet().add_node("tablet")
text = f"board,item,serial\nRadios,r1,1.23457E+17\nRadios,r2,{'412' if IS_CONTROL else '0412'}\n"
result = run_cli(node, "import", "-", stdin=text)
check_condition(
    result.returncode == 1, f"the import exited with {result.returncode}, and its warnings are {result.stderr!r}"
)
