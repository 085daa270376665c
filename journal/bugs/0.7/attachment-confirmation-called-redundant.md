# A file that confirmed an attachment had "nothing new"

- **Found by** an independent model tester of the clients, on real nodes.
- **Showed as** `is_redundant` for a reply that took an attachment from `saved` to `archived`.
- **Cause.** The report counted only the attachments whose bytes were in the file.
- **Fix.** It also compares the archived copies before and after the import.
- **Test.** `answers/confirmation_of_attachment_is_called_redundant`.
- **Cost.** None.
