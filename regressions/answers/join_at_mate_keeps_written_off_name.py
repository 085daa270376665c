"""Expected: after the write-off of a rename, all holders of the board show the same name (O9, B5).
A tablet has that name only from the directory, and joins from a crew mate after the write-off.
"""

from support.written_off_name import check_name_after_join

check_name_after_join(joins_at_archive=False)
