# A contact in the future hid a stale device

**Found by** a test of the operator's tools.

**How it showed.** After a fast clock was corrected, a silent tablet was in no bucket of `ridgesync_stale_devices`.

**Cause.** The age of a time ahead of the clock was taken as 0 s.

**Fix.** Such a time is unknown: `last_contact_s` is 0, which is stale, the command line prints it as unknown, and the metrics of the last meeting skip it.

**Test.** `answers/future_contact_hides_stale_device`

**Cost.** A device that met the archive just before the correction counts as stale until its next contact.
