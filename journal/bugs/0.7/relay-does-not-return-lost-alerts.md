# A relay did not return lost alerts behind a kilobyte of later ones

**Found by** reasoning about the probe that replaced it in part. It was an expected failure.

**How it showed.** A restored archive had 40 of 80 alerts after a complete meeting on an uplink with a relay that carried all of them.

**Cause.** The relay withholds alerts that an archive has confirmed. Only the latest kilobyte tested whether that archive still had them.

**Fix.** The relay names each withheld alert once by its id, in `Withheld`. An archive that lacks one asks for the carried tier. See the [decision](../../decisions/alert-order-and-positions.md).

**Test.** `later_alerts_hide_no_loss_from_a_relay_that_has_not_met_the_archive`.

**Cost.** By the format, 7 to 9 bytes of upload for each alert of the last four days that a relay has from another tablet. Not measured on a fleet.
