"""Expected: a tablet shows all or none of a reissued transaction (G2). Once: it is from 0.6.0, and an archive with a
gap in its log has written a substitute for one of its values. A tablet that gets the reissue from its author keeps that
substitute until the archive's correction. In the control the transaction is from the binary under test.
"""

from support.reissued_substitute import check_whole_reissue

check_whole_reissue()
check_whole_reissue(has_late_edit=True)
