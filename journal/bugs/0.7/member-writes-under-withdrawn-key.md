# A member that has heard of a withdrawal writes under the old key

**Found by** reading, when membership came to [require the keys](../../decisions/membership-requires-keys.md).

**How it showed.** After a cut meeting, a member had a withdrawal without its new grant. It listed the device as withdrawn, and still sealed values that this device could decrypt.
In the other order it sealed under the new key, and a mate whose grant it lacked showed U+FFFD.

**Cause.** The statements of a rotation travelled in the order of their hashes, and each took effect by itself.

**Fix.** Withdrawals travel after all grants, and a key seals only once its withdrawal is known. So a rotation takes effect in one step.

A client could still cause that state, by giving `POST /v1/statements` a withdrawal without the grants of its rotation. A withdrawal now counts those grants, for 1 or 2 bytes, and a node refuses a client's without them.
The count of all devices could not tell a missing grant from another part of a withdrawal of over 200 devices, which may come in the next request.

**Tests.** `a_statement_with_a_first_byte_above_zero_follows_the_others`, `a_member_seals_under_no_key_whose_other_grants_it_may_lack` and `safety/withdrawal_without_grants_keeps_old_key`.
`a_member_keeps_its_boards_in_each_order_of_the_statements_of_a_rotation` now expects that refusal in its reversed order.

**Cost.** A withdrawal reaches a device only after the whole rotation, which takes 92 bytes for each member. Nothing was measured.
