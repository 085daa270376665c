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

**The second attempt** kept random ids, and hid an unused duplicate by two kinds of notices. A write on both boards, a rename, or a request that named the id still gave a wrong answer. Those notices are deleted.

**Fix.** The id derives from the request again, and [each entry on the board follows its creation](../../decisions/request-identity.md#the-second-attempt). The three cases above pass.

A second fault: once the first commit had returned, the retry got the first id, but the tablet did not join that board. The first such answer now joins it.

**Left.** A first commit of release 0.6 or of an import has a random id, so a retry before its return still gives a second board.

**Tests.** `safety/board_creation_retry_creates_second_board`, `safety/both_boards_of_repeated_creation_get_writes`, `answers/retried_board_creation_leaves_board_absent`, and `repeated_requests/created_boards.rs`, which checks Atomic in 600 random histories.

**Cost.** A restored tablet that has caught up past own transactions which it lacks gets each such board as `joining`. By the format, an id takes about 4 more bytes in a set, and a tablet's label about 14. A program that creates
over 250 boards in this way can exceed the 1 KiB for the list of foreign writes, on links that carry no names. Nothing was measured.
