# A full disk discarded revocations and other notices

**Found by** the independent review of 0.6.0.

**Showed as** a full tablet that kept sending its edits to a revoked device, after meetings with a holder of the revocation and an alert.

**Cause.** Once a delivery had not fit, the session discarded notices before the host saw them. The host also dropped those that it had decoded during the failed write, and kept no notice but a revocation.

**Fix.** Notices always reach the writer, and are ingested by themselves after a failure. Revocations become file names as before. All notices stay in memory until the disk has space. Only revocations survive a restart before that, since names for all notices could use up the directory's block; the next meeting brings the others again.

**Test.** `safety/alert_on_full_disk_drops_revocation`, `safety/full_disk_drops_grant`.

**Cost.** One more attempted write in such a meeting. Not measured.
