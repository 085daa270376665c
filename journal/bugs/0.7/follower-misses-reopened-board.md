# A follower never joins a reopened and assigned board

**Found by** a review of the feature, and in another form by an independent tester.

**How it showed.** The tablet had heard of the closing. The reopening did not reach it on an uplink, nor on any link after `compact` on the archive, so it skipped the board in its assignment.

**Cause.** The follower trusted the label. A reopening is an entry on the board itself, which a device without that board gets only as relay data.

**Fix.** A tablet asks each peer for the labels of the closed boards in its followed assignments. A peer such as a gateway may not know of the reopening either, so the tablet also joins a board
once if it was assigned after its closing, and leaves it again if it is still closed. A sync with `names` now also brings reopenings, without which a reopened crew's board could not be followed.

**Test.** `progress/assignment_omits_reopened_board`, `progress/compacted_reopening_never_reaches_follower`, `progress/follower_rejoins_reopened_board` and
`answers/reopened_crew_board_cannot_be_followed`.

**Cost.** One label in each meeting for each closed board that stays in an assignment. Not measured.
