# A rebuilt tablet lowered its cut to a rebuilt archive's empty snapshots, and showed full boards as empty

**Found by** the simulator's campaign with relays only, in seed 500089. The fix of K57 caused it, so no release has it.

**How it showed.** Three boards became active without any item, although the tablet's cut had held 459 archived entries.

**Cause.** An archive that had lost its disk learned the boards' names from a gateway, and sent it snapshots at the empty cut. A tablet that had shown nothing got them from the gateway, and `join_at_lower_cut` gave up its whole cut for them.

**Fix.** A device lowers its cut only if that shows a snapshot with at least one entry. Otherwise the boards stay joining until a later snapshot or their history arrives.

**Tests.** `a_joiner_keeps_its_cut_at_the_empty_snapshot_of_a_rebuilt_archive` in `meetings/refills.rs`, and the seed in `simulate/tests.rs`.

**Cost.** If a staler holder's board has no entry yet, a device that has shown nothing waits for a fresher holder, as in 0.4.0. Not measured.

**Unchanged.** A device whose cut is still empty can join at an archive that has not been refilled. As in 0.4.0, it then shows the board as that archive does: empty, which is its state at the empty cut.
