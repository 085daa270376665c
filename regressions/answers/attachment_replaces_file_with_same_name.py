"""Expected: `attachment add FILE --item ITEM` keeps the item's earlier attachment.
Without the fix: a second photo with the same file name replaces the first on every device.
"""

from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

fleet = Fleet()
crew = fleet.add_node("crew")
board = crew.create_board()
crew.commit_operations(build_create(board, "line-7"))
for camera, name in (("north", "IMG_0001.JPG"), ("south", "IMG_0002.JPG" if IS_CONTROL else "IMG_0001.JPG")):
    path = Path(fleet.directory, camera, name)
    path.parent.mkdir()
    path.write_text(f"photo of the {camera} flank")
    run_cli(crew, "attachment", "add", str(path), "--item", "line-7").check_returncode()
fields = crew.read_items(board)["line-7"]["fields"]
check_condition(len(fields) == 2, f"two photos were added, and the item has {fields}")
if not IS_CONTROL:
    names = [reference.get("name") for reference in fields.values()]
    check_condition(names == ["IMG_0001.JPG"] * 2, f"the references have the names {names}")
