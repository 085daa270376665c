# A refused revocation was listed as revoked

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `ridgesync devices` listed a tablet as revoked that no node refused.
- **Cause.** `revoke` marked the register before it submitted the notice.
- **Fix.** It marks the register once the node has accepted the notice.
- **Test.** The regression case `failed_revocation_is_listed_as_revoked`.
- **Cost.** Not measured.
