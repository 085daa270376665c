"""Expected: a join beside a crew mate's open join loses no head, whichever of the two still runs 0.4.0 (B4, B5, B11).
0.4.0: a newcomer applies an addition twice.
"""

from support.api import read_count
from support.case import check_condition
from support.damaged_boards import join_beside_open_join
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_release_0_4

for upgraded_name in ("mate", "joiner"):
    use_release_0_4()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    nodes = {name: fleet.add_node(name) for name in ("mate", "joiner", "newcomer")}
    upgrade_nodes(nodes[upgraded_name])
    use_release_0_4()
    count = read_count(nodes["newcomer"], join_beside_open_join(fleet, archive, **nodes))
    fleet.close()
    check_condition(count == 5_200, f"with an upgraded {upgraded_name} the newcomer shows {count}, expected 5200")
