# `assignment set` printed "Saved" for a used request id

- **Found by** an independent model tester of the clients, on real nodes.
- **Showed as** "Saved transaction" although the crew kept its boards. A true retry failed once a board had been renamed.
- **Cause.** The command resolved its names first, and never looked the request up.
- **Fix.** It shares that lookup and its message with the other commands that commit. No further command takes `--request-id` without one.
- **Test.** `answers/reused_request_id_reports_saved_assignment`.
- **Cost.** One more local request.
