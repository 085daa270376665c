"""Expected: a power loss, and then the damage of any one file, loses no alert, acknowledgement or `request_id`."""

import shutil
import signal
from pathlib import Path

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.case import check_condition
from support.damage import count_log_frames, damage_log_frame, get_database_path, truncate_database
from support.disk import Disk
from support.fleet import Fleet


def damage_last_frames(node):
    damage_log_frame(node, max(0, count_log_frames(node) - 3))


def restart_cleanly(node):
    node.start().kill(signal.SIGTERM)


def remove_mirror_then_database(node):
    Path(node.directory, "mirror").unlink()
    restart_cleanly(node)
    get_database_path(node).unlink()


DAMAGES = {
    "none": lambda node: None,
    "a frame of the write-ahead log": damage_last_frames,
    "a truncated database": lambda node: (restart_cleanly(node), truncate_database(node)),
    "a removed store": lambda node: shutil.rmtree(Path(node.directory, "store")),
    "a removed mirror, and later the database": remove_mirror_then_database,
}


def describe_alerts(node):
    return {id: (alert["text"], alert["acknowledged_by"]) for id, alert in list_alerts(node).items()}


fleet, failures = Fleet(), []
for index, (name, damage_files) in enumerate(DAMAGES.items()):
    for is_archive in (False, True):
        node = fleet.add_node(f"node-{index}-{is_archive}", is_archive=is_archive)
        peer = fleet.add_node(f"peer-{index}-{is_archive}")
        node.kill(signal.SIGTERM)
        disk = Disk(node, records_syncs=True)
        assert disk.start_node()
        board = node.create_board()
        peer.change_replica_set(join=[board])
        acknowledged = send_alert(node, [board], "acknowledged by the peer")
        assert peer.sync_with(node)["complete"]
        acknowledge_alert(peer, acknowledged)
        received = send_alert(peer, [board], "received")
        assert peer.sync_with(node)["complete"]
        acknowledge_alert(node, received)
        unsent = send_alert(node, [board], "only here", request_id="1")
        expected = describe_alerts(node)
        disk.simulate_power_loss()
        damage_files(node)
        node.start()
        if describe_alerts(node) != expected or send_alert(node, [board], "edited", request_id="1") != unsent:
            failures.append(f"{name}, is_archive {is_archive}: the node lists {describe_alerts(node)}")
        assert any(peer.sync_with(node)["complete"] for _ in range(3))
        if describe_alerts(peer) != expected:
            failures.append(f"{name}, is_archive {is_archive}: the peer lists {describe_alerts(peer)}")
        node.kill()
        peer.kill()
check_condition(not failures, "; ".join(failures))
