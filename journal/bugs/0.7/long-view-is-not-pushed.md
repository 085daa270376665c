# An archive did not push a view above one frame

**Found by** a developer, in the code of replication, while measuring the uploads of 2,000 tablets.

**How it showed.** It was not seen on real nodes. The other archive had to ask for such a view. Above 131,072 entries it shows the uploads before their repairs, and so writes those again.

**Cause.** A push was one frame, of at most 64 MiB and 16 MiB compressed.

**Fix.** A push has several frames, and up to 256 MiB. The entries that make the others visible come last.

**Test.** `a_view_that_exceeds_a_frame_is_pushed_and_shown_as_one_unit` in `meetings/replication.rs`.

**Cost.** The sender holds the entries and their frames in memory. Not measured.
