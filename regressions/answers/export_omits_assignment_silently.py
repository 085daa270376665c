"""Expected: an export warns of each exported board that has an assignment, since no format has that.
Without the fix: it omits the assignment without a message.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
hq = fleet.add_node("hq", is_archive=True)
crew, division = hq.create_board("Engine 12"), hq.create_board("Division A")
if not IS_CONTROL:
    assert run_cli(hq, "assignment", "add", crew, division).returncode == 0
results = [run_cli(hq, "export", *boards) for boards in ([], [crew], [division])]
assert all(result.returncode == 0 for result in results)
warnings = ['"Engine 12" is exported without its assignment' in result.stderr for result in results]
check_condition(
    warnings == [not IS_CONTROL, not IS_CONTROL, False], f"the warnings are {[result.stderr for result in results]}"
)
