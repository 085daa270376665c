"""Expected: a move of a task whose values release 0.5.0 has corrected stays that task's move after an upgrade (I15).
Such a correction keeps the other task's stamp on each value that both tasks have.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_5

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
for board, title in [(board_w, "first"), (board_x, "second")]:
    archive.commit_operations(build_create(board, "1", {"title": title, "status": "open"}))
for source, destination in [(board_x, board_y), (board_w, board_x)]:
    archive.commit_operations(build_move(source, "1", destination))
if not IS_CONTROL:
    use_release_0_5()
archive.kill()
archive.start().send_request("POST", "/v1/compact")
assert archive.read_items(board_x)["1"]["fields"]["title"] == "first"
archive.commit_operations(build_move(board_x, "1", board_z))
upgrade_nodes(archive)
titles = [[item["fields"]["title"] for item in archive.read_items(board).values()] for board in boards]
check_condition(titles == [[], [], ["second"], ["first"]], f"the boards show {titles}")
