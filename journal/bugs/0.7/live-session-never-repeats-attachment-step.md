# A live session never repeated an offer, a download or a request

**Found by** an independent tester of the clients' features, on real nodes.

**How it showed.** A gateway's budget filled with archived attachments, a relay never took an evicted one again, a requested one did not arrive after space
was freed, and an archive with 32 open requests asked for no other.

**Cause.** Each step was marked as done for the session, although the store's state could go back.

**Fix.** An offer is stated whenever it differs from what the peer holds, and the peer holds none that it has confirmed as archived. An offer
that cannot be taken is examined again every 4 s. The limit of 32 ends with the meeting. The rule against taking an evicted one again is deleted: one carried attachment
never displaces another.

**Test.** `progress/live_gateway_fills_with_archived_attachments`, `progress/live_relay_never_retakes_evicted_attachment`,
`progress/full_disk_stalls_requested_attachment` and `progress/live_archive_asks_for_only_32_attachments`.

**Cost.** A live session with an archive gets each open request once, 17 bytes each.
