# A retried creation gives a second board

**Open.** Found by the independent check of the record of clients' requests on 0.6.0.

**How it shows.** Two boards with one name stay on all devices, after a restored tablet has repeated `POST /v1/boards`. Nothing is lost.

**Cause.** The id is random.

**The attempt.** Commit `b3a64398` [derived the id from the request](../../decisions/request-identity.md#boards). It passed the case and 600 random histories. An independent model tester then found three faults that 0.6.0 lacks, so it was undone:

| case | fault |
|---|---|
| `safety/recreated_board_shows_half_of_move` | The retry showed the board empty at a cut with entries on it. That broke Atomic, also on a mate that was never restored, in 5 of 77 random runs. |
| `progress/requested_board_blocks_crew_mate` | Without any fault, a tablet got nothing more from its mate. Such a board cannot be private, and 300 scattered ids exceed the 1 KiB for the list of foreign writes. |
| `progress/requested_board_discards_staged_transfer` | Creating a board discarded an interrupted state transfer: 362 kB instead of under 150. |

Those cases stay, for the next attempt. It must keep ids consecutive, or make sets of scattered ones cheap, and keep a recreated board joining. Listing the later board as a duplicate was not tried.

**Tests.** `safety/board_creation_retry_creates_second_board`. `answers/retried_board_creation_leaves_board_absent` is a second open fault: once the first commit has returned, the retry gets the first id, but does not join that board.
