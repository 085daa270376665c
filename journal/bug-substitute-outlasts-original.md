# After several write-offs, an earlier value stayed although the later one had returned

**Found by** an independent model tester of the fixes of items.

**How it showed.** 2 random histories with three restores of the archive ended with an overwritten value.

**Cause.** Read from those histories and the code. A substitute that replaces another takes the next stamp, and then counted as the latest version in the log. An original that arrived on a board which the task had left was compared only if it was a reissue with the substitute's stamp.

**Fix.** A version without an original yields to an original of the same second. A change of any slot of the task compares its copy with the log, and each substitute carries the mark.

**Test.** `late_edit_replaces_written_off_value`, for an original on a board that the task has left. The rule for one second and the repeated mark have none: both seeds passed one run each afterwards, but those runs are not deterministic.

**Cost.** Not measured.
