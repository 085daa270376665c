# Two authors of one attachment behind a courier were never confirmed

**Found by** an independent tester, on real nodes. The [ids of additions](fast-clock-confirms-later-attachment.md) caused it.

**How it showed.** Two tablets added the same bytes. After ten round trips of a courier both copies were still `forwarded` and pinned, and further additions got `storage_full`.

**Cause.** A copy has one `addition_id`. The courier returned with the second author's confirmed. The first author's unconfirmed id replaced it, and the second's greater id replaced that.
So each confirmation was dropped before it reached its author.

**Fix.** When a copy takes another id, the device saves the confirmation of the old one in `attachments/confirmations`, up to 1,024. An offer of such an addition is confirmed, and replaces nothing. Bundle files list them too.
By reasoning, one further id in the header is not enough for three authors whose courier meets an archive after each.

**Test.** `progress/two_authors_reset_attachment_confirmation`, `progress/restarted_courier_confirms_each_author`. No test has several authors behind bundle files.

**Cost.** One synced write of that file for each replaced confirmation, which only repeated additions of equal bytes cause. A relay still carries one unconfirmed addition of a file, so N authors can need N round trips. Not measured.
