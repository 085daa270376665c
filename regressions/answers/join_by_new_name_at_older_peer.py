"""Expected: `"join"` finds a board that 0.4.0 has renamed, at an archive or at a tablet, and a name that became
ambiguous joins nothing (A19, A23).
0.4.0: the tablet resolves names only in its own outdated directory.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_release_0_4

for is_archive in (True, False):
    use_release_0_4()
    fleet = Fleet()
    peer = fleet.add_node("peer", is_archive=is_archive)
    tablet = fleet.add_node("tablet")
    renamed, replaced = peer.create_board("Spot fire"), peer.create_board("Day shift")
    tablet.sync_with(peer)
    for board, name in ((renamed, "Division C"), (replaced, "Yesterday")):
        peer.send_request("PATCH", f"/v1/boards/{board}", {"name": name})
        peer.create_board("Day shift")
    upgrade_nodes(*fleet.nodes)
    statuses = [
        run_cli(tablet, "sync", f"127.0.0.1:{peer.listen_port}", "--no-relay", "--join", name).returncode
        for name in ("Day shift", "Division C")
    ]
    ids = [board["id"] for board in tablet.send_request("GET", "/v1/boards?replicated_only=true")["boards"]]
    check_condition((statuses, ids) == ([1, 0], [renamed]), f"the joins exited with {statuses} and gave {ids}")
