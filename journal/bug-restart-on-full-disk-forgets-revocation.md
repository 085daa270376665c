# A node without free space forgot a new revocation when it restarted

- **Found by** a model fixer of storage, as the remainder of an earlier fix.
- **Symptom.** After a restart, the tablet sent its edits to the revoked device.
- **Cause.** A revocation that the store could not take was kept only in memory.
- **Fix.** The node also creates the empty file `revoked-INDEX`, which needs no data block, and reads those names at each start. If the file system cannot
  even create an empty file, the node logs that, and the revocation lasts until it stops.
- **Test.** The regression case `restart_on_full_disk_forgets_revocation`.
- **Cost.** One listing of the data directory per start. Not measured.
