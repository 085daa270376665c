# A retried creation gives a second board

**Found by** the independent check of the record of clients' requests on 0.6.0.

**How it shows.** Two boards with one name stay on all devices, after a restored tablet has repeated `POST /v1/boards`. Nothing is lost.

**Cause.** The id is random.

**The first attempt.** Commit `b3a64398` [derived the id from the request](../../decisions/request-identity.md#boards). It passed the case and 600 random histories. An independent model tester then found three faults that 0.6.0 lacks, so it was undone:

| case | fault |
|---|---|
| `safety/recreated_board_shows_half_of_move` | The retry showed the board empty at a cut with entries on it. That broke Atomic, also on a mate that was never restored, in 5 of 77 random runs. |
| `progress/requested_board_blocks_crew_mate` | Without any fault, a tablet got nothing more from its mate. Such a board cannot be private, and 300 scattered ids exceed the 1 KiB for the list of foreign writes. |
| `progress/requested_board_discards_staged_transfer` | Creating a board discarded an interrupted state transfer: 362 kB instead of under 150. |

**The second attempt.** Commit `67c5fb52` [derived the id again](../../decisions/request-identity.md#the-second-attempt), without those three faults. A tester found four others, so it was undone too.

**Fix.** Ids stay random. The author or an archive that has two creations of one request issues a `DuplicateBoards` notice, and any holder that has a slot on one of them a `UsedBoard` notice. A device omits an unused duplicate from its list,
unless it is a tablet that stores it. No board, cut or coverage changes, so the faults above cannot return.

A second fault: once the first commit had returned, the retry got the first id, but the tablet did not join that board. The first such answer now joins it.

**Left.** If clients write on both ids, both boards are listed: `safety/both_boards_of_repeated_creation_get_writes`. *Rejected on paper:* closing or renaming the duplicate by a transaction, which races with a write there; and moving its items, which supplies cannot do.

**Tests.** `safety/board_creation_retry_creates_second_board`, `answers/retried_board_creation_leaves_board_absent`, and `repeated_requests/created_boards.rs`.

**Cost.** One to three notices for each repeated creation. Not measured.
