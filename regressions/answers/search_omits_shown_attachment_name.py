"""Expected: a search finds what a row shows: the name of an attachment, and a small float in either spelling.
Without the fix: it skips the attachment's field, and reads only `1e-6`, where the console shows `0.000001`.
"""

from support.attachments import add_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create

crew = Fleet().add_node("crew")
board = crew.create_board()
reference = {"blob": add_attachment(crew, b"map").rpartition("/")[2], "size": 3}
fields = {"note": "evacuation-map.pdf 0.000001"} if IS_CONTROL else {"evacuation-map.pdf": reference}
crew.commit_operations(build_create(board, "line", {**fields, "dose": 1e-6}))
expected_counts = {"evacuation": 1, "0.000001": 1, "1e-6": 1, "dose": 0, reference["blob"]: 0}
counts = {
    search: len(crew.send_request("GET", f"/v1/boards/{board}/items?search={search}")["items"])
    for search in expected_counts
}
check_condition(counts == expected_counts, f"the searches find {counts}, expected {expected_counts}")
