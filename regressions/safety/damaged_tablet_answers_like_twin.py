"""Expected: after damage to any one file, also following a restore, a trim of the mirror or an earlier recovery, a
tablet gives the answers of an undamaged copy (S10, S12, S24). 0.6.0 forgets request outcomes, among others.
The control damages nothing. `TWIN_SEEDS=FIRST..END` selects other seeds.
"""

from support.damaged_twin import check_damaged_twins

check_damaged_twins("0..3,10..12", is_archive=False)
