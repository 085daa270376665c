"""Expected: an archive keeps its log mirror through an import of twice its free space. The loss of its database
then hides no acknowledged commit (S12).
Open: the failed commit fills the disk, so the archive removes segments, and copies them again at its next maintenance.
"""

from support.refused_import import check_refused_import

check_refused_import(task_count=400)
