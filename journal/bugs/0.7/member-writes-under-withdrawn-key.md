# A member that has heard of a withdrawal writes under the old key

**Found by** reading, when membership came to [require the keys](../../decisions/membership-requires-keys.md).

**How it showed.** After a cut meeting, a member had a withdrawal without its new grant. It listed the device as withdrawn, and still sealed values that this device could decrypt.
In the other order it sealed under the new key, and a mate whose grant it lacked showed U+FFFD.

**Cause.** The statements of a rotation travelled in the order of their hashes, and each took effect by itself.

**Fix.** Withdrawals travel after all grants, and a key seals only once its withdrawal is known. So a rotation takes effect in one step.

**Left.** A client that gives `POST /v1/statements` a withdrawal without the grants of its rotation still causes that state. `ridgesync withdraw` submits them together.

**Tests.** `a_statement_with_a_first_byte_above_zero_follows_the_others` and `a_member_seals_under_no_key_whose_other_grants_it_may_lack`.

**Cost.** A withdrawal reaches a device only after the whole rotation, which takes 92 bytes for each member. Nothing was measured.
