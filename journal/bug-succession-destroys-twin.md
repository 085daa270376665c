# A tablet took a second task of 0.3.0 for a concurrent move of the first

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Two equal tasks from one transaction had passed through one board in turn. After the upgrade, one was gone.

**Cause.** The first [fix of duplicated successors](bug-successor-duplicates-task.md) joined them unless the slots showed a difference, and this tablet stored none that did.

**Fix.** Tablets keep the rule of 0.4.0. Only an archive decides the other cases, from every create and move in its log.

**Test.** `succession_destroys_twin`.

**Cost.** A tablet that knows of an archive shows such a duplicate until they meet.
