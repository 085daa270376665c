# A restricted board listed an equal value as an edit after its closing

**Found by** an independent model tester of the clients, in random runs on an ordinary and a restricted twin of a board.

**How it showed.** Two medics set the same status, and one closed the board. The item had an `edit_after_close` conflict.

**Cause.** The fingerprints of a closing hashed sealed values, and each write has another nonce.

**Fix.** The closer hashes the decrypted items, and seals the fingerprints like a value. A reader compares them on its decrypted copy. The id of a conflict still follows from the sealed slot.
So the replica, which has no key, accepts one by taking every item of such a board as a candidate.

Hashes under the group's first key were rejected: a withdrawn member has that key, and could test guesses of later values.

**Test.** `answers/restricted_board_lists_equal_edit_after_close`.

**Cost.** The fingerprints of a restricted board are a third longer, so it can be closed with 65,000 items, not 87,000, by calculation. Its closing decrypts it on the writer thread.
Each list of conflicts hashes every closed restricted board that the device stores.
