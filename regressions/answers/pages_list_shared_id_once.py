"""Expected: pages list the items that share an id once each and ascending, also if the item without a suffix
is deleted between two pages (A11).
0.6.0: they are in the order of their births. The control deletes nothing, and accepts any order.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
*destinations, first, second, third = sorted(archive.create_board(str(index)) for index in range(6))
for destination in destinations:
    archive.commit_operations(build_create(destination, f"{destination}0", {"source": "next"}))
    archive.commit_operations(
        *(build_create(source, destination, {"source": source}) for source in (first, second, third))
    )
movers = [(add_holder(fleet, source, archive, source, *destinations), source) for source in (third, first, second)]
for index, (tablet, source) in enumerate(movers):
    set_clocks(fleet, 600 * (index + 1))
    tablet.commit_operations(*(build_move(source, destination, destination) for destination in destinations))
sync_through(archive, *(tablet for tablet, _ in movers))

failures = []
for deletion_index, board in enumerate(destinations):
    path = f"/v1/boards/{board}/items"
    items = send_query(archive, path)["items"]
    ids = [item["id"] for item in items]
    assert len(ids) == 4, ids
    sources, after = [], ""
    while after is not None:
        page = send_query(archive, path, limit=1, after=after)
        if len(sources) == deletion_index and not IS_CONTROL:
            archive.commit_operations(build_delete(board, board))
        sources, after = sources + [item["fields"]["source"] for item in page["items"]], page["next"]
        assert len(sources) < 10, sources
    is_ascending = IS_CONTROL or ids[:3] == sorted(ids[:3])
    if not is_ascending or sorted(sources) != sorted(item["fields"]["source"] for item in items):
        failures.append(f"one page has {items}, and with a delete after page {deletion_index} pages have {sources}")
check_condition(not failures, "; ".join(failures))
