# A member that a withdrawal has omitted needs a second grant

**Found by** an independent model tester.

**How it showed.** Headquarters is restored from before a grant, and withdraws another device. The granted device then hid the group's boards.

**Cause.** A rotation wraps its key only for the members that its issuer knows, and no node has the fleet's key.

**Fix.** Any member [forwards the key](../../decisions/membership-requires-keys.md#forwarding-a-key). The authority has signed both the device's public key and the key's digest, so a member chooses neither.

**Tests.** `answers/omitted_member_needs_second_grant`, `members_forward_one_key_to_an_omitted_device_and_none_to_a_withdrawn_one` and `a_member_forwards_no_key_while_it_lacks_an_earlier_withdrawal`.

**Cost.** By the format, a grant takes 32 more bytes for each device, except in a rotation, and a withdrawal 16. A forwarded key takes about 100. Nothing was measured.
