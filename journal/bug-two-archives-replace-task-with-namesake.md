# A separation by a second archive gave a task of 0.3.0 the values of its namesake

**Found by** an independent tester of the separations. 6bc7f62 kept both tasks, on swapped boards.

**How it showed.** One transaction of 0.3.0 created an id on two boards. Both tasks moved concurrently to one board, and the first also elsewhere, which gave it a successor. The first then had the title of the second.

**Cause.** An archive that did not know the successor separated the first task, and overwrote its values in the old slot with those of the kept task. `encode_late_edits` took these corrections for edits and copied them to the successor. Equal create stamps give both tasks the same successor key.

**Fix.** If the old slot has the separation mark of the board on which the successor started, a value whose stamp is just above the successor's is not copied. A correction has that stamp.

The rule missed edited fields. A separation now also [corrects the successor](bug-namesakes-exchange-operations.md).

**Test.** `two_archives_replace_task_with_namesake`, and `the_corrections_of_a_separation_stay_off_the_successor_of_the_separated_task`.

**Cost.** Not measured.
