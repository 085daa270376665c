"""Expected: after a write-off an archive completes its meetings, and reissues count once (O8, O10).
An earlier fix: the archive repairs one task without end. The meeting never ends, also after a restart.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_move, build_set
from support.substitute import create_log_gap, locate_task, run_variants, upgrade_running_nodes

REQUEST_TIMEOUT_S = 10


def run_scenario(has_log_gap, has_old_entries):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    first, second, other = (archive.create_board(name) for name in ("first", "second", "other"))
    archive.commit_operations(build_create(first, "task", {"b": 1, "c": 1}))
    if has_log_gap:
        create_log_gap(fleet, archive, first, "c", 1)
    witness = add_holder(fleet, "witness", archive, other)
    editor, crew, mover = (add_holder(fleet, name, archive, first, second) for name in ("editor", "crew", "mover"))
    backup = archive.create_backup()

    def meet_archive(*nodes):
        for node in nodes:
            body = {"address": f"127.0.0.1:{archive.listen_port}", "relay": False, "metered": True}
            try:
                node.send_request("POST", "/v1/sync", body, timeout_s=REQUEST_TIMEOUT_S)
            except TimeoutError:
                fleet.close()
                check_condition(False, f"the meeting of {node.name} with the archive exceeded {REQUEST_TIMEOUT_S} s")

    def restore_and_write_off():
        meet_archive(witness)
        archive.restore_backup(backup)
        meet_archive(witness)
        for row in archive.get_status()["missing"]:
            fleet.run_command("write-off", row["first"], row["last"], "--yes", "--data-dir", archive.directory)

    editor.commit_operations(build_set(first, "task", d=2))
    mover.commit_operations(build_set(first, "task", b=2), build_move(first, "task", second))
    meet_archive(mover, editor)
    if has_old_entries:
        upgrade_running_nodes(fleet)
    restore_and_write_off()
    meet_archive(editor, crew)
    if locate_task(archive, first, second, has_old_entries) == first:
        crew.commit_operations(build_move(first, "task", second))
    crew.commit_operations(build_move(second, "task", first))
    meet_archive(crew, mover, editor)
    if not IS_CONTROL:
        restore_and_write_off()
    meet_archive(*[editor, mover, crew] * 3)
    fields = {
        node.name: node.read_items(first).get("task", {}).get("fields") for node in (archive, editor, crew, mover)
    }
    fleet.close()
    check_condition(all(value == {"b": 2, "c": 1, "d": 2} for value in fields.values()), f"the fields are {fields}")


run_variants(run_scenario)
