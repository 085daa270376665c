# One pause of a neighbor made a local link an uplink

**Found by:** an independent model tester of clients.

**Symptom:** After a pause of 8 s, a discovered neighbor that went silent was replaced after 103 s instead of 25 s.

**Cause:** The pause stayed in the measurement until four acknowledgements had arrived, and then decided it.

**Fix:** A measurement leaves out its first wait of a second or more.

**Test:** `progress/paused_neighbor_is_not_replaced`, and
`one_pause_among_prompt_acknowledgements_does_not_make_a_local_link_an_uplink`.

**Cost:** Not measured.
