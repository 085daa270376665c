"""Expected: after a write-off on an archive of 0.5.0, upgraded tablets of 0.4.0 accept meetings (O8, O10). Once:
the archive restores a value under a key that is then written off. A tablet of 0.4.0 that gets the reissues
from a crew mate stalls, and their meeting never returns. With an archive of 0.4.0 it does not stall.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

REQUEST_TIMEOUT_S = 10

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
first, second, other = (archive.create_board(name) for name in ("first", "second", "other"))
archive.commit_operations(build_create(first, "task", {"b": 1, "c": 1}))
witness = add_holder(fleet, "witness", archive, other)
use_release_0_4()
editor, crew, mover = (add_holder(fleet, name, archive, first, second) for name in ("editor", "crew", "mover"))
courier = add_holder(fleet, "courier", archive, first, second)
use_release_0_5()
backup = archive.create_backup()


def run_meetings(*nodes, listener=archive):
    for node in nodes:
        body = {"address": f"127.0.0.1:{listener.listen_port}", "relay": False, "metered": True}
        try:
            node.send_request("POST", "/v1/sync", body, timeout_s=REQUEST_TIMEOUT_S)
        except TimeoutError:
            fleet.close()
            check_condition(False, f"the meeting of {node.name} with {listener.name} exceeded {REQUEST_TIMEOUT_S} s")


def restore_and_write_off():
    run_meetings(witness)
    archive.restore_backup(backup)
    run_meetings(witness)
    for row in archive.get_status()["missing"]:
        fleet.run_command("write-off", row["first"], row["last"], "--yes", "--data-dir", archive.directory)


editor.commit_operations(build_set(first, "task", d=2))
mover.commit_operations(build_set(first, "task", b=2), build_move(first, "task", second))
run_meetings(mover, editor)
restore_and_write_off()
run_meetings(editor, crew)
crew.commit_operations(build_move(second, "task", first))
run_meetings(crew, mover, editor)
if not IS_CONTROL:
    restore_and_write_off()
upgrade_nodes(*fleet.nodes)
courier.sync_with(archive)
run_meetings(editor, mover, crew, listener=courier)
run_meetings(editor, crew, editor, listener=mover)
fleet.close()
