# Attachments were lost, or counted as safe

> A confirmation outlived the archive's copy, a missing file left no trace, and a request could end unanswered.

| how it showed | cause | fix | cases |
|---|---|---|---|
| A restored archive never regained a photo, and its author evicted it | `archived` was final | [Generations](../../decisions/attachment-generations.md), and requests for references | `restored_archive_loses_attachment`, `restored_archive_loses_restricted_attachment`, `emptied_archive_loses_attachments`, `archive_omits_missing_attachment` |
| `backup` verified a directory without an attachment | It checked only the complete files that it found | An inventory of the files that a device must have. It costs 21 bytes for each, and a disk sync for each eviction of own ones. | `backup_accepts_known_damaged_attachment`, `backup_verifies_attachment_after_damaged_read`, `backup_accepts_missing_attachment` |
| `sync` and `export` did not mention attachments | No counts | Counts in the report, and warnings | `sync_report_omits_refused_attachment`, `export_omits_attachments_silently` |
| A request was never answered in live sessions | A session states it once, and a relay dropped it, or left it to a leader without room | `Dropped` and `Declined`. Own requests are no longer displaced. | `live_relay_forgets_attachment_request`, `leader_without_room_blocks_attachment` |
| A removed file of 104 MB was sent | Every added file travelled | Withheld files | `removed_attachment_is_sent`, and the console's `attachments.test.js` |
| A join by name waited for uploads | The session that fetches names was a whole meeting | It transfers no attachments | `join_by_name_waits_for_attachments` |
| A growing file was reported as a stopped node | The client took a failed read for a failed connection | It fails before the last byte, and names the file | `growing_attachment_blames_node` |
