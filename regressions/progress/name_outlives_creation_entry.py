"""Expected: the join of a listed board ends once the tablet has met an archive and the board's creator (B11).
In the faulty build the name spreads without the creation entry, a restore removes that entry, and the archive waits for
it for good without listing it as missing. In the control the creator is not restored.
"""

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
common = archive.create_board()
creator, mate = (add_holder(fleet, name, archive, common) for name in ("creator", "mate"))
backup = creator.create_backup()
board = creator.send_request("POST", "/v1/boards", {"name": "Spot fire", "request_id": "create"})["id"]
complete_meeting(mate, creator, relay=False, names=True)
if not IS_CONTROL:
    creator.restore_backup(backup)
mate.change_replica_set(join=[board])
sync_through(archive, mate, creator)
sync_through(creator, mate)
state = get_board_info(mate, board)["state"]
check_condition(state == "active", f"the board is {state}, and missing is {archive.get_status()['missing']}")
