"""Expected: in a comma-separated file, `154.281` is stored as that number or as typed, or the import warns or refuses
(C20, C21).
0.4.0: one cell `"3,4"` in the same column selects the decimal comma, so 40 frequencies are multiplied by 1,000 without
a warning. Unlike in import_divides_count_by_1000, no other column is involved.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

node = Fleet().add_node("tablet")
board = node.create_board("Radios")
rows = [f"Radios,r{index},154.281" for index in range(40)] + ['Radios,scan,"3,4"'] * (not IS_CONTROL)
result = run_cli(node, "import", "-", stdin="\n".join(["board,item,channel", *rows]))
value = node.read_items(board).get("r0", {}).get("fields", {}).get("channel")
check_condition(
    result.returncode != 0 or "warning" in result.stderr or value in (154.281, "154.281"),
    f"154.281 was stored as {value!r}, with exit status 0 and no warning",
)
