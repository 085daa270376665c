"""Expected: an archive keeps its log mirror through an import that cannot fit even with that space, and
the loss of its database then hides no acknowledged commit (S12).
Without the fix: it removes segments while it stages the entries, and still refuses the import.
"""

from support.refused_import import check_refused_import

check_refused_import(task_count=220)
