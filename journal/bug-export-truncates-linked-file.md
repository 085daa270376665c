# K84: a failed export through a symbolic link destroyed the earlier export

**Found by** an independent model tester of the clients.

**How it showed.** 4,096 of 44,910 bytes remained.

**Cause.** A link was written in place, like a device.

**Fix.** The export follows the link, and replaces its target when complete.

**Test.** `failed_export_truncates_linked_file`.

**Cost.** Not measured.
