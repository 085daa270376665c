# An archive asked for the write-off of repairs that nothing needed

**Found by** a tester, on 0.6.0.

**How it showed.** An archive lost its disk while one share of its repairs was in flight and the next had arrived. After the refill its boards were right, but its status had
held-back and missing transactions until an operator wrote those off, which makes tablets check their boards.

**Cause.** The second share follows the first in its writer, so no device can show it. None needs to: the refilled archive repairs the same conflicts again. The status took the share
for transactions that wait.

**Fix.** The status omits an archive's unarchived repairs that wait only for their own writer, unless another entry in the log follows them. The share itself stays in the logs, where it takes
up to 64 KiB. Dropping it would be wrong, since a tablet that has both shares can have committed after them. [write-offs.md](../../decisions/write-offs.md) has the options that were rejected.

**Test.** `progress/repairs_wait_for_lost_share`, and `a_repair_behind_a_lost_one_is_held_back_only_once_a_transaction_follows_it` in `meetings/repairs.rs`.

**Cost.** While a device has such repairs, its status reads the waiting entries once more. Not measured.
