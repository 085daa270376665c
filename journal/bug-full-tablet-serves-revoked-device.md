# A tablet without free space kept serving a revoked device

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** After a meeting with a peer that had the revocation, the revoked device still got the tablet's edits.
- **Cause.** A revocation took effect only once it was stored.
- **Fix.** A node keeps in memory the revocations that a session could not store. It does not pass those on, and after a restart it needs
  another meeting with a peer that has them.
- **Test.** The regression case `full_tablet_serves_revoked_device`.
- **Cost.** Not measured.
