"""Expected: an item that a retry has brought back, and that a user has then edited, stays (B1).
An earlier fix: the archive wrote the earlier delete back.
"""

from support.case import check_condition
from support.meetings import sync_through
from support.operations import build_create, build_delete, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
mate, board = scenario.mate, scenario.boards[1]
scenario.repeat_transaction([build_create(board, "new")], [build_delete(board, "new")], is_after_meeting=False)
sync_through(mate, scenario.tablet)
if "new" not in mate.read_items(board):
    mate.commit_operations(build_create(board, "new"))
mate.commit_operations(build_set(board, "new", note="steep"))
items = scenario.read_outcome()[1]
check_condition(items == {"new": {"note": "steep"}}, f"the board has {items}, expected the edited item")
