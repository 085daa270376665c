# History left a loss undetermined after 200 reads instead of 1,200

**Found by** a model's comparison of the manual with the promises.

**How it showed.** Without `exact`, a value whose winner was 400 changes after its page had `is_loss_undetermined`.

**Cause.** Winners were looked for in one batch of 200 changes, or 1 MiB, on each side of the page.

**Fix.** The search covers 1,200 changes on each side, whatever their size.

**Test.** `history_leaves_near_loss_undetermined`.

**Cost.** A page of a long history reads up to 2,000 more entries. Not measured.
