"""Expected: whatever replica sets its tablets have been allowed, a gateway keeps syncing with the archive and with
other tablets (A4, R18, R19, B2).
0.4.0: a replica set may have 250,000 boards, but a decoder refuses a set above 1,048,576. A gateway sends the union of
the sets that it has met, so after five such tablets all its meetings fail, also after a restart and when those tablets
are gone.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

SET_COUNT, SET_SIZE = 4 if IS_CONTROL else 5, 250_000

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
gateway, tablet = fleet.add_node("gateway"), fleet.add_node("tablet")
board = archive.create_board()
assert tablet.sync_with(archive, join=[board])["complete"] and gateway.sync_with(archive)["complete"]
for set_index in range(SET_COUNT):
    joiner = fleet.add_node(f"joiner-{set_index}")
    boards = [f"{(100 + set_index << 40) + counter:016x}" for counter in range(SET_SIZE)]
    try:
        joiner.change_replica_set(join=boards)
    except ApiError as error:
        print("refused:", error)
        continue
    joiner.sync_with(gateway)
    joiner.kill()
gateway.kill(signal.SIGTERM)
gateway.start()

archive.commit_operations({"op": "create", "board": board, "item": "order"})
errors = set()
for _ in range(5):
    errors |= {tablet.sync_with(gateway).get("error"), gateway.sync_with(archive, metered=True).get("error")}
errors -= {None}
is_delivered = "order" in tablet.read_items(board)
check_condition(
    is_delivered and not errors,
    f"after 5 round trips the archive's edit is delivered: {is_delivered}; errors: {errors}",
)
