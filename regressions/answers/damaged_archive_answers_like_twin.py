"""Expected: after damage to any one file, also following a restore, a trim of the mirror or an earlier recovery, an
archive gives the answers of an undamaged copy: about requests, alerts and the fleet at once, and about boards after
meeting the other archive (S24, O25, O26). 0.6.0 forgets the fleet. The control damages nothing.
`TWIN_SEEDS=FIRST..END` selects other seeds.
"""

from support.damaged_twin import check_damaged_twins

check_damaged_twins("0..2", is_archive=True)
