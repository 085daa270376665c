# The checker required an item whose create was lost with every disk

**Found by** the lead model engineer, in a campaign of 600 new seeds with `--seasons`.

**How it showed.** Seed 1100304 failed with "it is missing", although no device had the transaction any more.

**Cause.** The set-up had an item with the same id on another board. The checker counted that as a lasting item on the board of the create.

**Fix.** The set-up's item counts only on its own board. A create that survives is required as before.

**Test.** `checker_requires_lost_create`.

**Cost.** None. The engine is unchanged.
