"""Expected: of two concurrent edits by tablets with right clocks the later wins, since no clock is fast (G8).
Once: a clock that is years slow takes stamps into the future, if it reads a date after the release's.
"""

from support.slow_clock import YEAR_S, check_later_edit_wins

check_later_edit_wins(6 * YEAR_S)
