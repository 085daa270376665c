# A damaged `authority.pem` enrolled devices in another fleet

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `enroll` succeeded, and the device got `peer_rejected` for good.
- **Cause.** Any 32 bytes are an Ed25519 key, and the certificate in the same file was never read.
- **Fix.** `enroll`, `revoke` and `write-off` refuse a key that the certificate does not have.
- **Test.** The regression case `damaged_authority_enrolls_foreign_device`.
- **Cost.** Not measured.
