"""Expected: a tablet shows all or none of a reissued transaction (G2). Once: it is from 0.6.0, and the tablet has moved
the task with an archive's substitutes for its values. Those won until the archive's correction. In the control the
transaction is from the binary under test.
"""

from support.reissued_substitute import check_whole_reissue

check_whole_reissue(has_later_move=True)
