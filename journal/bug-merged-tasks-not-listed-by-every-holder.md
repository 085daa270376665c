# Open: not every holder lists `duplicate_id` for two merged tasks of 0.3.0

**Found by** the model that fixed the lists of conflicts.

**How it showed.** Two tablets with the same transactions showed one merged task, and only one listed the conflict.

**Cause.** A slot notices a merge by a different create stamp or initial value. Tasks from one transaction share the stamp, and an edit between the arrivals removes the value.

**Fix.** None has been tried. The slot then equals one that two concurrent moves of one task have reached.

**Test.** `merged_tasks_not_listed_by_every_holder`, an expected failure.

**Cost.** None.
