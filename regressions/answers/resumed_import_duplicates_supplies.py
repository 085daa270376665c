"""Expected: an interrupted import that is run again adds the rest and duplicates nothing (C17, C12).
0.4.0: the import matches another fleet's boards of one name by ascending id, but a restart draws a new random id
counter. The next run matches the wrong boards, and creates their supplies a second time.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import interrupt_import, run_cli
from support.fleet import Fleet
from support.operations import build_create

source, destination = Fleet().add_node("source"), Fleet().add_node("destination")
board_count, path = 600, source.directory + ".jsonl"
for index in range(board_count):
    source.commit_operations(build_create(source.create_board("Supplies"), f"lot-{index}", counters={"count": 10}))
assert run_cli(source, "export", "--output", path).returncode == 0

# Each restart draws a lower counter with a probability of one half.
for _ in range(0 if IS_CONTROL else 8):
    interrupt_import(destination, path, 10)
for _ in range(2):
    assert run_cli(destination, "import", path).returncode == 0
supply_count = sum(len(content["items"]) for content in destination.read_snapshot()["boards"].values())
check_condition(supply_count == board_count, f"the file has {board_count} supplies, and the device {supply_count}")
