# A tablet left its relay data to a crew mate whose meeting had ended

**Found by** the CI, in which `live_tablet_ignores_carried_snapshot` failed once on a loaded machine.

**How it showed.** A complete meeting with an archive brought no relay data, so a stale crew mate got no snapshot. With the nodes paused at random, about half of the runs that reached that meeting failed.

**Cause.** The claim of a finished uplink session stays for 60 s, and still said that its device downloads the relay data. A tablet that dialed within that time asked for none,
although the earlier download lacked what had been uploaded or requested since. The case met this only if load had slowed a handshake on loopback, so that the link counted as an uplink.

**Fix.** A finished claim offers no relay data. A single meeting still leaves it to a leader whose session overlapped its own.

The case's own set-up depended on that handshake too: an archive names its expired history only on a local link, and without that the tablet did not find itself stale. The mate now compacts, which gives it the same floor on any link.

**Test.** `a_tablet_does_not_leave_relay_data_to_a_crew_mate_whose_meeting_has_ended`.

**Cost.** Such a tablet makes its own requests for relay data. Not measured.
