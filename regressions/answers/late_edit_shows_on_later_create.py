"""Expected: a tablet does not show an edit of 0.3.0 on a namesake with a later create, which its author has not seen.
Once: it showed the edit there until snapshots arrived. The control edits after the upgrade.
"""

from support.case import IS_CONTROL
from support.late_edits import check_late_edit

check_late_edit("tablet" if IS_CONTROL else "mate", create_order=("resident", "moved"))
