"""Expected: a tablet lists a task as pending if an edit of 0.3.0 can be on either of two with its id.
Once: it showed the edit on the other task until snapshots arrived. The control edits after the upgrade.
"""

from support.case import IS_CONTROL
from support.late_edits import check_late_edit

for name in ("tablet",) if IS_CONTROL else ("tablet", "mate", "carrier"):
    check_late_edit(name, create_order=("moved", "resident"))
