# In a fleet of over 64 writers, relays did not pass archived edits on

**Found by** an independent model tester of the core, before the release.

**How it showed.** Without any fault, a live relay on a local link stopped delivering after one batch, and a single chain of local meetings delivered nothing. 0.6.0 delivers in both.

**Cause.** [A rule for speed](../../decisions/local-history.md) kept tablets of a large fleet from asking an archive for all history, and the guarantees had been weakened to match. Live sessions
still relied on that request in place of one for the neighborhood.

**Fix.** The rule and its exceptions are deleted.

**Test.** `progress/local_relay_stops_in_large_fleet` and `progress/single_chain_never_delivers_in_large_fleet`.

**Cost.** The rule's gain: local traffic in its simulation of 400 tablets was 2.19 GB with it, and 4.56 GB without. Uplinks never used it.
