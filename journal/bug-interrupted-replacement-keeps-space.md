# A kill left a mirror's temporary file, whose space a full disk never got back

**Found by** the model fixer of storage, from a lead.

**How it showed.** With 4 MiB each of `mirror.new` and `board-mirror.new`, which the case writes itself, a full tablet accepted 4 of 12 writes.

**Cause.** Only the next replacement of the same file removed its temporary file.

**Fix.** A start removes both, before it opens the store.

**Test.** `interrupted_replacement_keeps_space`.

**Cost.** None.
