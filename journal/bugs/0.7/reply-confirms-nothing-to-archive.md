# A reply never confirmed an archive's own transactions

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** They stayed `saved`, every file repeated them, and the camp's boards aged from the archive's first commit on. A tablet's
`unshared_board_count` never fell.

**Cause.** The tablet pinned the entries, but its file did not say so. An import did not read labels as a confirmation of names.

**Fix.** An archive counts the entries that a tablet's file lists as kept, and assigns those again that a restored tablet has lost. Labels confirm names.

**Test.** `progress/reply_never_confirms_edit_of_archive`, `answers/file_never_renews_board_age`, and two tests in `meetings/bundles.rs`.

**Cost.** A file is no contact, so the archive soon forgets such a holder, and every camp that syncs only by file keeps a copy. Not measured.
