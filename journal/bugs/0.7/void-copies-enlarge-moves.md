# Each move grew with the void copies of its task

- **Found by** the independent test of the limits of 0.6.0.
- **Showed as** an upload of 19 kB for one move, after 2,000 retries on its task.
- **Cause.** The entry had an exemption for each void copy, in case a later write had its stamp.
- **Fix.** [Versions have dots](../../decisions/version-dots.md), and one hash stands for all void copies of an item.
- **Tests.** `a_move_does_not_grow_with_the_void_copies_of_its_task_and_needs_no_repair`, `progress/void_copies_enlarge_later_moves`.
- **Cost.** A move whose author had excluded other copies than its receiver causes one repair. Not measured.
