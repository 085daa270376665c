"""Expected: a precondition and a filter hold for the double that a client has read, also as JavaScript writes it (A6).
0.4.0: the zeros with which JavaScript pads its digits make it another integer, so the write always fails.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_create, build_set

archive = Fleet().add_node("archive", is_archive=True)
board = archive.create_board()
for stored, sent, expected in [
    (1.2345678901234567e19, 12345678901234567168 if IS_CONTROL else 12345678901234567000, "committed"),
    (1.2345678901234567e19, 12345678901234567001, "precondition_failed"),
    (12345678901234567168, 12345678901234567000, "precondition_failed"),
]:
    item = f"{stored}-{sent}"
    archive.commit_operations(build_create(board, item, {"value": stored, "copy": stored}))
    preconditions, actual = [{"board": board, "item": item, "fields": {"value": sent}}], "committed"
    try:
        archive.commit_operations(build_set(board, item, value=1), preconditions=preconditions)
    except ApiError as error:
        actual = error.code
    check_condition(actual == expected, f"the precondition {sent} on {stored} gives {actual}, expected {expected}")
    page = send_query(archive, f"/v1/boards/{board}/items", filter=f'{{"copy":{sent}}}')
    is_found = any(other["id"] == item for other in page["items"])
    check_condition(is_found == (expected == "committed"), f"the filter {sent} on {stored} gives {page['items']}")
