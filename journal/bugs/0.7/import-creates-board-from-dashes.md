# An import created a board from a row of dashes

- **Found by** an independent model tester of the clients. Release 0.6.0 has it too.
- **Showed as** a board `-----` on every device, from a file of `sqlcmd -s,`.
- **Cause.** Only rows of tags, totals and repeated headers were ignored.
- **Fix.** A row of dashes directly below a header is ignored with a warning. An export puts an apostrophe before such an id, so it still returns.
- **Test.** `answers/import_creates_board_from_dashes`.
- **Cost.** None.
