"""Expected: a number that neither a 64-bit integer nor a double holds exactly is invalid_request (A24).
0.4.0: a long integer that ends in zeros is rounded to a double.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
number = 89014103211118510001 if IS_CONTROL else 89014103211118510000
if archive.attempt_commit(build_create(board, "sim", {"iccid": number})):
    stored = archive.read_items(board)["sim"]["fields"]["iccid"]
    check_condition(stored == number, f"{number} is stored as {stored!r}, which is {int(stored)}")
