# Long board names stalled short meetings without end

**Found by** a search for frames that cannot resume, after the [same fault in notices](notices-need-unbroken-window.md).

**Showed as** a tablet that had none of 300 empty boards with names of 250 bytes, and no name, after 20 windows of 30 kB.

**Cause.** `BoardHeads` has the label of every board that the next frame of slots begins, and empty boards add nothing to that frame. A frame of `Names` had 512 names of up to 1 kB each. Neither resumes.

**Fix.** Unless the link is known to be local, a run of snapshots ends once its small boards have 12 KiB of labels. A frame of names ends at 16 KiB.

**Test.** `progress/long_board_names_need_unbroken_window`.

**Cost.** One more header and a fresh encoder for each such run. Not measured.
