# A withdrawal from restored headquarters leaves a member without the key

**Found by** an independent tester, on real nodes.

**How it showed.** A restore of the archive and the fleet directory lost a grant, and a withdrawal followed. That device stayed a member, showed later values as U+FFFD, and wrote under a key that the withdrawn device had.

**Cause.** A rotation gives its key only to the members that its issuer knows, and membership did not depend on that key.

**Fix.** A device that a complete rotation has omitted is no member. It hides the boards, and `groups` omits it, until `grant` is repeated: only the fleet's key can give it the key.
See [the decision](../../decisions/membership-requires-keys.md).

**Test.** `answers/withdrawal_after_restore_omits_member`. The tester's version expected the device to read the values without another grant. This one expects it to be either a listed member that reads them, or unlisted and forbidden, and to read them after another grant.

**Cost.** By the format, a grant grows by 1 byte, and a withdrawal by 1 or 2. Time was not measured.
