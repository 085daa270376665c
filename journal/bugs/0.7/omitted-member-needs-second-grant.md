# A member that a withdrawal has omitted needs a second grant

**Open.** Found by an independent model tester. An independent check rejected the changed form of its case as a replacement, so the original stays.

**How it shows.** Headquarters is restored from before a grant, and withdraws another device. The granted device then hides the group's boards.

**Cause.** A rotation wraps its key only for the members that its issuer knows.

**Not fixed.** The device no longer shows wrong values or writes under the old key. Passing it the new key was considered and not built. Only the fleet's key signs a grant, and no node has that.
A member could wrap the key for it without a signature, but each device would then accept keys from any member, which changes the security model.

**Test.** `answers/omitted_member_needs_second_grant`, an expected failure.
