# A revocation that arrived on a full disk was never passed on

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A tablet refused the revoked device, but its crew did not, also after its space was freed.

**Cause.** The tablet kept only the device's index, without the signature.

**Fix.** The empty file's name also has the signed notice and a checksum. The writer stores it once the disk has space. Until then it is not passed on.

**Test.** `full_tablet_never_spreads_revocation`.

**Cost.** Each maintenance lists the data directory.
