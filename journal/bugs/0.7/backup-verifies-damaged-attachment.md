# A verified backup had a damaged attachment

**Found by** an independent model tester of the operator's tools.

**How it showed.** After one flipped byte in an attachment, `backup` succeeded. A rotation would then delete the last intact copy.

**Cause.** Only the store's checksums were verified.

**Fix.** Each chunk of each complete attachment of the copy is verified. The error names the file.

**Test.** `safety/backup_verifies_damaged_attachment`.

**Cost.** A backup reads its attachments once more. Not measured.
