# A bad sector in `api-token` failed every start

**Found by** an independent model tester of the clients.

**How it showed.** Three starts failed with an I/O error.

**Cause.** A failed read counts as a bad sector only if most pages of the file are readable, and this file has one.

**Fix.** The token is replaced if three reads fail with `EIO` while `identity.pem` stays readable.

**Test.** `bad_sector_in_token_blocks_start`.

**Cost.** One more read of the token at each start.
