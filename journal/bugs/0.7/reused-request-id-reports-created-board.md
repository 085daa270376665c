# A reused request id reported a new board

**Found by** the review of 0.6.0, in its test of users.

**How it showed.** `board create B` with the request id of board A printed `Created board "B"` with the id of A.

**Cause.** The command printed its argument, also for a repeated request.

**Fix.** A repeat says that nothing was written, and warns if the board has another name. That is no error, since the board can have been renamed. Another access group is an error.

**Test.** `answers/reused_request_id_reports_created_board`

**Cost.** One more request for a repeat.
