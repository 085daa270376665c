"""Expected: of two concurrent edits by tablets with right clocks the later wins, since no clock is fast (G8).
0.4.0: each edit of a tablet whose clock is years slow jumps up to 256 s past the stamp that it follows.
"""

from support.slow_clock import check_later_edit_wins

check_later_edit_wins(0)
