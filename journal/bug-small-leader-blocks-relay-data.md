# A leader with a small relay budget kept its crew mates from relaying

**Found by** an independent model tester of the core.

**How it showed.** A tablet with `--relay-budget 1MB` had a live uplink. A join of a board of 1 MB through its crew mate, which had the default budget, was open after 20 round trips. 0.4.0 does the same.

**Cause.** The mate left all relay data to a leader with any budget above zero.

**Fix.** A leader claims the crew's relay data only if it has at least the default budget. A leader of 0.4.0 still claims it with any.

**Test.** `small_leader_blocks_relay_data`.

**Cost.** Behind a leader with a smaller budget, each tablet that dials downloads its own relay data. Not measured.
